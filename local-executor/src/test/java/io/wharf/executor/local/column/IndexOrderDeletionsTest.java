package io.wharf.executor.local.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.DeletionMask;
import io.wharf.table.encoding.CheckedBuffer;
import io.wharf.table.state.PagedMask;
import org.junit.jupiter.api.Test;

class IndexOrderDeletionsTest {
    /** Has one position, and fails to compare itself with an earlier mask as if a layer of that had been collected. */
    private record SinglePosition(int position) implements DeletionMask {
        @Override
        public int getDeletedCount() {
            return 1;
        }

        @Override
        public boolean isDeleted(int tested) {
            return tested == position;
        }

        @Override
        public long getWord(int wordIndex) {
            return wordIndex == 0 ? 1L << position : 0;
        }

        @Override
        public int[] subtractMask(DeletionMask other) {
            if (!other.equals(PagedMask.EMPTY)) {
                throw new WharfException(SqlState.SNAPSHOT_TOO_OLD, "snapshot too old");
            }
            return new int[] {position};
        }
    }

    @Test
    void startsAgainIfTheLastMaskIsNoLongerInStorage() {
        IndexOrderDeletions deletions = new IndexOrderDeletions(
                new PackedLongs(CheckedBuffer.wrapBuffer(PackedLongs.packInts(new int[] {3, 2, 1}, 3, 3))));
        assertThat(deletions.findMask(new SinglePosition(0), 1000).getWord(0)).isEqualTo(0b100);
        assertThat(deletions.findMask(new SinglePosition(2), 1000)).isNull();
        assertThat(deletions.findMask(new SinglePosition(2), 1000).getWord(0)).isEqualTo(0b001);
    }
}
