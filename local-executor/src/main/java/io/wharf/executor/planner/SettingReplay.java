package io.wharf.executor.planner;

import io.wharf.executor.ExecutionContext;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Hides the settings that an abandoned run of a query changed from its next run, until that changes them too. */
final class SettingReplay {
    private final Map<String, Optional<String>> initialValuesByName = new ConcurrentHashMap<>();

    /** Returns the context of the run that may be abandoned. */
    ExecutionContext recordChanges(ExecutionContext context) {
        return SessionProxies.interceptCalls(context, (method, arguments) -> {
            if (method.getName().equals("changeSetting")) {
                initialValuesByName.computeIfAbsent(
                        getSettingName(arguments),
                        name -> Optional.ofNullable(context.session().findSetting(name)));
            }
            return SessionProxies.forwardCall(context, method, arguments);
        });
    }

    /** Returns the context of the next run. */
    ExecutionContext hideChanges(ExecutionContext context) {
        if (initialValuesByName.isEmpty()) {
            return context;
        }
        return SessionProxies.interceptCalls(context, (method, arguments) -> {
            if (method.getName().equals("changeSetting")) {
                initialValuesByName.remove(getSettingName(arguments));
            } else if (method.getName().equals("findSetting")) {
                Optional<String> initialValue = initialValuesByName.get(getSettingName(arguments));
                if (initialValue != null) {
                    return initialValue.orElse(null);
                }
            }
            return SessionProxies.forwardCall(context, method, arguments);
        });
    }

    private static String getSettingName(Object[] arguments) {
        return ((String) arguments[0]).toLowerCase(Locale.ROOT);
    }
}
