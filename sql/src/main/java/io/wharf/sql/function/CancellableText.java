package io.wharf.sql.function;

import io.wharf.common.CancellationPoints;

/** Makes a library's scan of {@code text} cancellable: reading a character reports {@code stepsPerCharacter} steps. */
record CancellableText(CharSequence text, int stepsPerCharacter) implements CharSequence {
    @Override
    public int length() {
        return text.length();
    }

    @Override
    public char charAt(int index) {
        CancellationPoints.reportSteps(stepsPerCharacter);
        return text.charAt(index);
    }

    @Override
    public CharSequence subSequence(int start, int end) {
        return text.subSequence(start, end);
    }

    @Override
    public String toString() {
        return text.toString();
    }
}
