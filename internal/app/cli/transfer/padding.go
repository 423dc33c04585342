package transfer

import (
	"bufio"
	"compress/bzip2"
	"errors"
	"io"
	"strings"

	"github.com/klauspost/compress/gzip"
)

// Tapes and dd fill a file's last block with zeros. The programs gzip and bzip2 take such a file, and Go's readers do not.

// skipPadding returns io.EOF if nothing but zeros is left.
func skipPadding(in io.ByteReader) error {
	for {
		if b, err := in.ReadByte(); err != nil {
			return err
		} else if b != 0 {
			return errors.New("other data follows its end")
		}
	}
}

// gzipReader takes one member at a time, to see what follows it.
type gzipReader struct {
	member gzip.Reader
	in     *bufio.Reader
}

func newGzipReader(in io.Reader) (io.Reader, error) {
	r := &gzipReader{in: bufio.NewReader(in)}
	return r, r.beginMember()
}

func (r *gzipReader) beginMember() error {
	err := r.member.Reset(r.in)
	if r.member.Multistream(false); err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}

// Read passes over empty members, since callers give up after many reads of nothing.
func (r *gzipReader) Read(p []byte) (n int, err error) {
	for n == 0 && err == nil && len(p) > 0 {
		n, err = r.readMember(p)
	}
	return n, err
}

func (r *gzipReader) readMember(p []byte) (int, error) {
	n, err := r.member.Read(p)
	if err != io.EOF {
		return n, err
	}
	next, err := r.in.Peek(1)
	switch {
	case err != nil:
		return n, err
	case next[0] == 0:
		return n, skipPadding(r.in)
	}
	return n, r.beginMember()
}

// errAfterBzip2 comes once a stream's checksum has matched, if the next two bytes begin no other stream.
const errAfterBzip2 = bzip2.StructuralError("bad magic value in continuation file")

// bzip2Reader adds two zeros to the file, so that every sound one ends with errAfterBzip2, even if its padding is one byte.
type bzip2Reader struct {
	plain io.Reader
	in    *lastTwoBytes
}

func newBzip2Reader(in io.Reader) (io.Reader, error) {
	padded := &lastTwoBytes{Reader: bufio.NewReader(io.MultiReader(in, strings.NewReader("\x00\x00")))}
	return bzip2Reader{bzip2.NewReader(padded), padded}, nil
}

func (r bzip2Reader) Read(p []byte) (int, error) {
	n, err := r.plain.Read(p)
	if errors.Is(err, errAfterBzip2) && r.in.last == 0 {
		err = skipPadding(r.in)
	}
	return n, err
}

// lastTwoBytes keeps what ReadByte gave last.
type lastTwoBytes struct {
	*bufio.Reader
	last uint16
}

func (r *lastTwoBytes) ReadByte() (byte, error) {
	b, err := r.Reader.ReadByte()
	r.last = r.last<<8 | uint16(b)
	return b, err
}
