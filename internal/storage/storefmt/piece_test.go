package storefmt

import (
	"bytes"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"
)

// badSector cannot be read at one offset.
type badSector struct {
	io.ReaderAt
	at int64
}

func (b badSector) ReadAt(p []byte, off int64) (int, error) {
	if off <= b.at && b.at < off+int64(len(p)) {
		return 0, syscall.EIO
	}
	return b.ReaderAt.ReadAt(p, off)
}

type deadDisk struct{}

func (deadDisk) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestASortedFileIsPiecedTogether(t *testing.T) {
	contents := make([]byte, pieceBytes+100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
	whole := sortedFile(contents)
	rotten := func(offsets ...int) io.ReaderAt {
		data := bytes.Clone(whole)
		for _, at := range offsets {
			clear(data[at:min(at+4096, len(data))])
		}
		return bytes.NewReader(data)
	}
	for name, c := range map[string]struct {
		copies []io.ReaderAt
		mended bool
	}{
		"three":            {[]io.ReaderAt{rotten(0, 20_000, 40_000), rotten(4096, 50_000, 60_000), rotten(30_000, len(whole)-9)}, true},
		"two":              {[]io.ReaderAt{rotten(0, pieceBytes-9), rotten(8192, len(whole)-9)}, true},
		"two and a gap":    {[]io.ReaderAt{bytes.NewReader(nil), rotten(9000), rotten(0)}, true},
		"one cut short":    {[]io.ReaderAt{rotten(0), bytes.NewReader(whole[:5000])}, true},
		"bad sectors":      {[]io.ReaderAt{badSector{rotten(), 5000}, badSector{rotten(), 9000}}, true},
		"and a bad block":  {[]io.ReaderAt{badSector{rotten(), 5000}, badSector{rotten(), 20_000}, rotten(50_000)}, true},
		"one of each":      {[]io.ReaderAt{badSector{rotten(), 5000}, rotten(50_000)}, true},
		"and a dead disk":  {[]io.ReaderAt{deadDisk{}, rotten(0), rotten(9000)}, true},
		"the same bytes":   {[]io.ReaderAt{rotten(0), rotten(100)}, false},
		"the same sector":  {[]io.ReaderAt{badSector{rotten(), 5000}, badSector{rotten(), 5000}}, false},
		"too many to try":  {[]io.ReaderAt{rotten(0, 20_000, 40_000), rotten(10_000, 30_000)}, false},
		"nothing anywhere": {[]io.ReaderAt{bytes.NewReader(nil)}, false},
	} {
		var got bytes.Buffer
		from, err := PieceSorted(c.copies, testFile)
		if err == nil {
			err = CopySorted(&got, from, testFile)
		}
		if (err == nil) != c.mended || c.mended && !bytes.Equal(got.Bytes(), whole) {
			t.Errorf("%s: got %d bytes, and %v", name, got.Len(), err)
		}
	}
}
