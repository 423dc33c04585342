package block

import "encoding/binary"

// reader takes fields off the front of bytes that cannot be trusted. Once it
// has failed it returns zeros, so callers check only before they use a result.
type reader struct {
	rest   []byte
	failed bool
}

// require fails the reader unless ok, and reports whether it is still sound.
func (r *reader) require(ok bool) bool {
	if !ok {
		r.rest, r.failed = nil, true
	}
	return !r.failed
}

func (r *reader) bytes(n int) []byte {
	if !r.require(n <= len(r.rest)) {
		return nil
	}
	b := r.rest[:n]
	r.rest = r.rest[n:]
	return b
}

func (r *reader) byte() byte {
	if b := r.bytes(1); len(b) == 1 {
		return b[0]
	}
	return 0
}

func (r *reader) uvarint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if !r.require(n > 0) {
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *reader) varint() int64 {
	v := r.uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

// int reads what appendInt wrote, and fails if it is over limit.
func (r *reader) int(limit int) int {
	v := r.uvarint()
	if !r.require(limit >= 0 && v <= uint64(limit)) {
		return 0
	}
	return int(v)
}

func appendInt(dst []byte, n int) []byte { return binary.AppendUvarint(dst, uint64(n)) }
