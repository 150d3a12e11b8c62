package io.wharf.sql.function;

import io.wharf.data.format.JsonText;

/** Finds the boundaries of the children of valid JSON text, without decoding them. */
final class JsonCursor {
    private final String json;
    private final boolean isObject;
    private final boolean hasEscapes;
    private int keyStart;
    private int keyEnd;
    private int valueStart;

    /** Before the first child, the index of the opening bracket. */
    private int valueEnd;

    JsonCursor(String json) {
        this.json = json;
        this.hasEscapes = json.indexOf('\\') >= 0;
        this.valueEnd = skipWhitespace(0);
        this.isObject = json.charAt(valueEnd) == '{';
    }

    /** Returns the text of the JSON string from index {@code start} up to {@code end}, which white space may surround. */
    static String unquoteString(String json, int start, int end) {
        return json.indexOf('\\', start, end) < 0
                ? json.substring(json.indexOf('"', start) + 1, json.lastIndexOf('"', end - 1))
                : JsonText.checkString(
                        JsonText.parseJson(json.substring(start, end)).textValue());
    }

    boolean isObject() {
        return isObject;
    }

    /** Returns false if there is no further child. */
    boolean advanceChild() {
        int index = skipWhitespace(valueEnd);
        char separator = json.charAt(index);
        if (separator != ',' && separator != '{' && separator != '[') {
            return false;
        }
        index = skipWhitespace(index + 1);
        if (isClosingBracket(json.charAt(index))) {
            return false;
        }
        if (isObject) {
            keyStart = index;
            keyEnd = skipString(index);
            index = skipWhitespace(skipWhitespace(keyEnd) + 1);
        }
        valueStart = index;
        valueEnd = skipValue(index);
        return true;
    }

    boolean hasKey(String key) {
        return hasEscapes
                ? getKey().equals(key)
                : keyEnd - keyStart - 2 == key.length() && json.startsWith(key, keyStart + 1);
    }

    /** Returns the empty string for an element of an array. */
    String getKey() {
        return isObject ? unquoteString(json, keyStart, keyEnd) : "";
    }

    String getValue() {
        return json.substring(valueStart, valueEnd);
    }

    private int skipValue(int start) {
        int index = start;
        for (int depth = 0; ; ) {
            char character = json.charAt(index);
            if (depth == 0 && (character == ',' || character <= ' ' || isClosingBracket(character))) {
                return index;
            }
            depth += character == '{' || character == '[' ? 1 : isClosingBracket(character) ? -1 : 0;
            index = character == '"' ? skipString(index) : index + 1;
        }
    }

    private int skipString(int start) {
        int index = start + 1;
        for (char character = json.charAt(index); character != '"'; character = json.charAt(index)) {
            index += character == '\\' ? 2 : 1;
        }
        return index + 1;
    }

    private int skipWhitespace(int start) {
        int index = start;
        while (json.charAt(index) <= ' ') {
            index++;
        }
        return index;
    }

    private static boolean isClosingBracket(char character) {
        return character == '}' || character == ']';
    }
}
