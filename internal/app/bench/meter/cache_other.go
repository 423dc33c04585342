//go:build !linux

package meter

import (
	"errors"
	"os"
)

// Evict needs Linux.
func Evict(*os.File) (resident float64, err error) {
	return 0, errors.New("dropping files from the page cache needs Linux")
}
