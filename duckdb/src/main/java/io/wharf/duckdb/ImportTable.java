package io.wharf.duckdb;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.LongStream;

/** The global offset table of a loaded 64-bit ELF library: the pointers through which it calls other libraries. */
final class ImportTable {
    // The constants have the names of the fields in the ELF specification, and are their offsets.
    private static final int E_SHOFF = 0x28;
    private static final int E_SHNUM = 0x3C;
    private static final int E_SHSTRNDX = 0x3E;
    private static final int SH_OFFSET = 0x18;
    private static final int SH_SIZE = 0x20;
    private static final int ST_VALUE = 8;
    private static final int R_SYM = 12;

    private static final int SECTION_HEADER_BYTES = 64;
    private static final int SYMBOL_BYTES = 24;
    private static final int RELOCATION_BYTES = 24;

    private final Map<String, Long> slotAddressesByName = new HashMap<>();

    /** {@code library} was loaded from {@code file}, and exports {@code exportedName}. */
    ImportTable(Path file, SymbolLookup library, String exportedName) throws IOException {
        try (FileChannel channel = FileChannel.open(file);
                Arena arena = Arena.ofConfined()) {
            MemorySegment image = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            MemorySegment names = findSection(image, ".dynstr");
            Function<MemorySegment, String> readName = symbol -> names.getString(symbol.get(JAVA_INT_UNALIGNED, 0));
            List<MemorySegment> symbols = splitEntries(findSection(image, ".dynsym"), SYMBOL_BYTES);
            long baseAddress = library.findOrThrow(exportedName).address()
                    - symbols.stream()
                            .filter(symbol -> readName.apply(symbol).equals(exportedName))
                            .findFirst()
                            .orElseThrow()
                            .get(JAVA_LONG_UNALIGNED, ST_VALUE);
            for (MemorySegment relocation : splitEntries(findSection(image, ".rela.plt"), RELOCATION_BYTES)) {
                slotAddressesByName.put(
                        readName.apply(symbols.get(relocation.get(JAVA_INT_UNALIGNED, R_SYM))),
                        baseAddress + relocation.get(JAVA_LONG_UNALIGNED, 0));
            }
        }
    }

    /** Makes this library, and no other, call {@code functionAddress} for {@code name}. It must be linked for lazy binding. */
    void replaceFunction(String name, long functionAddress) {
        long slotAddress =
                Objects.requireNonNull(slotAddressesByName.get(name), () -> "the library does not import " + name);
        NativeLibrary.MEMORY.set(JAVA_LONG, slotAddress, functionAddress);
    }

    private static MemorySegment findSection(MemorySegment image, String name) {
        List<MemorySegment> headers = splitEntries(
                image.asSlice(
                        image.get(JAVA_LONG_UNALIGNED, E_SHOFF),
                        (long) image.get(JAVA_SHORT_UNALIGNED, E_SHNUM) * SECTION_HEADER_BYTES),
                SECTION_HEADER_BYTES);
        MemorySegment names = sliceSection(image, headers.get(image.get(JAVA_SHORT_UNALIGNED, E_SHSTRNDX)));
        return headers.stream()
                .filter(header ->
                        names.getString(header.get(JAVA_INT_UNALIGNED, 0)).equals(name))
                .map(header -> sliceSection(image, header))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("the library has no section " + name));
    }

    private static MemorySegment sliceSection(MemorySegment image, MemorySegment header) {
        return image.asSlice(header.get(JAVA_LONG_UNALIGNED, SH_OFFSET), header.get(JAVA_LONG_UNALIGNED, SH_SIZE));
    }

    private static List<MemorySegment> splitEntries(MemorySegment table, int entryBytes) {
        return LongStream.range(0, table.byteSize() / entryBytes)
                .mapToObj(index -> table.asSlice(index * entryBytes, entryBytes))
                .toList();
    }
}
