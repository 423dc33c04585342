package transfer

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/ulikunitz/xz"
)

// xzReader requires a stream's footer at the end. The library also ends without an error if a block's header is missing or cut short.
type xzReader struct {
	plain io.Reader
	end   *xzEnd
}

func newXZReader(in io.Reader) (io.Reader, error) {
	end := new(xzEnd)
	plain, err := xz.NewReader(io.TeeReader(in, end))
	return xzReader{plain, end}, err
}

func (r xzReader) Read(p []byte) (int, error) {
	n, err := r.plain.Read(p)
	if err == io.EOF && !r.end.isFooter() {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

// xzEnd keeps the last bytes that are written to it, less the zeros that may pad a stream.
type xzEnd struct{ last, unpadded [12]byte }

func (e *xzEnd) Write(p []byte) (int, error) {
	for _, b := range p {
		e.last[copy(e.last[:], e.last[1:])] = b
		if b != 0 {
			e.unpadded = e.last
		}
	}
	return len(p), nil
}

func (e *xzEnd) isFooter() bool {
	checksum, fields, magic := e.unpadded[:4], e.unpadded[4:10], e.unpadded[10:]
	return bytes.Equal(magic, []byte("YZ")) && binary.LittleEndian.Uint32(checksum) == crc32.ChecksumIEEE(fields)
}
