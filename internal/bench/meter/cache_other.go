//go:build !linux

package meter

import "errors"

// Evict needs Linux.
func Evict(string) (resident float64, err error) {
	return 0, errors.New("dropping files from the page cache needs Linux")
}
