package meter

import (
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// Evict asks the kernel to drop a file from the page cache, and returns how many
// of its bytes were there. That is NaN before Linux 6.5. Dirty pages stay until
// they are written, which this starts.
func Evict(file *os.File) (resident float64, err error) {
	var stat unix.Cachestat_t
	resident = math.NaN()
	if unix.Cachestat(uint(file.Fd()), new(unix.CachestatRange), &stat, 0) == nil {
		if resident = float64(stat.Cache) * float64(os.Getpagesize()); resident == 0 {
			return 0, nil
		}
	}
	return resident, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}
