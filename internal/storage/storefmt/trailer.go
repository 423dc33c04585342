package storefmt

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
)

const (
	// TrailerBytes follow the contents of a sorted file.
	TrailerBytes = 36

	trailerMagic = "TSF"
	// pieceBytes is how much of a sorted file CopySorted holds at a time.
	pieceBytes = 1 << 20
)

// Digest sums up the contents of a sorted file. The zero value is that of none.
type Digest struct {
	Bytes int64
	sum   uint32
}

// Add takes in the next bytes.
func (d *Digest) Add(p []byte) {
	d.Bytes += int64(len(p))
	d.sum = crc32.Update(d.sum, castagnoli, p)
}

// Trailer returns what must follow those contents in the file f. It has no
// checksum of its own, since a reader computes all of it afresh.
func (d *Digest) Trailer(f ids.File) []byte {
	b := make([]byte, 0, TrailerBytes)
	b = binary.LittleEndian.AppendUint32(b, uint32(f.Volume))
	b = binary.LittleEndian.AppendUint64(b, uint64(f.Writer))
	b = binary.LittleEndian.AppendUint64(b, f.Seq)
	b = binary.LittleEndian.AppendUint64(b, uint64(d.Bytes))
	b = binary.LittleEndian.AppendUint32(b, d.sum)
	return append(append(b, trailerMagic...), version)
}

// CheckNamed fails with errs.Corrupt unless a trailer names a file. It leaves out the volume, which a restore changes.
func CheckNamed(trailer []byte, f ids.File) error {
	const from, to = 4, 20
	if want := new(Digest).Trailer(f); !bytes.Equal(trailer[from:to], want[from:to]) {
		return errs.New(errs.Corrupt, "the trailer of %v is another file's", Sorted(f))
	}
	return nil
}

// CopySorted copies a sorted file with its trailer. It fails with errs.Corrupt
// if what it has copied is not the whole of f.
func CopySorted(to io.Writer, from io.ReaderAt, f ids.File) error {
	var digest Digest
	buffer := make([]byte, pieceBytes+TrailerBytes)
	for {
		// Any piece may be the last, so its final bytes are read again with the next.
		n, err := from.ReadAt(buffer, digest.Bytes)
		if err != nil && err != io.EOF {
			return err
		}
		last := n < len(buffer)
		contents := buffer[:max(0, n-TrailerBytes)]
		digest.Add(contents)
		if last && f.Volume.Offsite() && n >= TrailerBytes { // It still names the volume that it was first written to.
			f.Volume = ids.Volume(binary.LittleEndian.Uint32(buffer[len(contents):]))
		}
		if !last {
			n = len(contents)
		} else if got, want := buffer[len(contents):n], digest.Trailer(f); !bytes.Equal(got, want) {
			if bytes.HasPrefix(got, want[:TrailerBytes-1]) && len(got) == TrailerBytes {
				return unknownVersion(Sorted(f).String(), got[TrailerBytes-1])
			}
			return errs.New(errs.Corrupt, "the %d bytes of %v do not match its trailer", digest.Bytes, Sorted(f))
		}
		if _, err := to.Write(buffer[:n]); err != nil || last {
			return err
		}
	}
}
