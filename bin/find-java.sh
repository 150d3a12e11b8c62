# Sourced by bin/wharf and bin/test. Exports JAVA_HOME for Java 25 or later, or exits with instructions.

is_supported_java_home() {
    local major_version
    [[ -x "$1/bin/java" && -f "$1/release" ]] || return 1
    major_version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
    [[ "${major_version:-0}" -ge 25 ]]
}

find_java_home() {
    local java_on_path candidate
    java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
    for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* \
        /Library/Java/JavaVirtualMachines/*/Contents/Home; do
        if is_supported_java_home "$candidate"; then
            echo "$candidate"
            return
        fi
    done
    echo "wharf: Java 25 was not found in JAVA_HOME, PATH or /usr/lib/jvm." >&2
    echo "Install a JDK, such as the package openjdk-25-jdk or Eclipse Temurin 25, and set JAVA_HOME to it." >&2
    return 1
}

require_maven() {
    if ! command -v mvn >/dev/null; then
        echo "wharf: Maven was not found in PATH. Install Maven 3.8 or later, such as the package maven." >&2
        exit 1
    fi
}

JAVA_HOME=$(find_java_home) || exit 1
export JAVA_HOME
