package io.wharf.connectors.subscription;

import com.google.common.base.Splitter;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;

/** A change of publications that the stream has not reached. {@code previousNames} apply up to {@code position}. */
record PublicationSwitch(long position, List<String> previousNames) {
    /** The position if the statement has not connected to the publisher. */
    static final long UNKNOWN_POSITION = Long.MAX_VALUE;

    static PublicationSwitch parseText(String text) {
        List<String> fields = Splitter.on(',').splitToList(text);
        return new PublicationSwitch(
                Long.parseLong(fields.getFirst()),
                fields.stream()
                        .skip(1)
                        .map(name -> URLDecoder.decode(name, StandardCharsets.UTF_8))
                        .toList());
    }

    /** Returns a text without spaces. */
    String formatText() {
        return previousNames.stream()
                .map(name -> URLEncoder.encode(name, StandardCharsets.UTF_8))
                .collect(Collectors.joining(",", position + ",", ""));
    }

    /** Returns those of {@code nextNames} that the previous publications lack. */
    List<String> listAddedNames(List<String> nextNames) {
        return nextNames.stream().filter(name -> !previousNames.contains(name)).toList();
    }
}
