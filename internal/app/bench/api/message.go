package api

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
)

// message is a protobuf message in its wire format.
type message []byte

var errMalformed = errors.New("the server sent a malformed message")

// nest appends the header of a field of the given size, whose bytes must follow.
func (m message) nest(number protowire.Number, size int) message {
	return protowire.AppendVarint(protowire.AppendTag(m, number, protowire.BytesType), uint64(size))
}

// withBytes appends a field that holds bytes, a string or a whole message.
func withBytes[T ~string | ~[]byte](m message, number protowire.Number, value T) message {
	return append(m.nest(number, len(value)), value...)
}

func (m message) withVarint(number protowire.Number, value uint64) message {
	return protowire.AppendVarint(protowire.AppendTag(m, number, protowire.VarintType), value)
}

// bytesSize is the size of a field of n bytes. Every number that we write takes
// a one-byte tag.
func bytesSize(n int) int { return 1 + protowire.SizeBytes(n) }

// fields walks a message. After next returns true, number and one of varint and
// bytes describe a field. After it returns false, err says whether all was well.
type fields struct {
	rest   message
	number protowire.Number
	varint uint64
	bytes  message
	err    error
}

func (f *fields) next() bool {
	// Nearly every field is short bytes with a low number.
	if m := f.rest; len(m) >= 2 && m[0]&0x87 == byte(protowire.BytesType) && m[1] < 0x80 && int(m[1]) <= len(m)-2 {
		end := 2 + int(m[1])
		f.number, f.varint, f.bytes, f.rest = protowire.Number(m[0]>>3), 0, m[2:end:end], m[end:]
		return true
	}
	if len(f.rest) == 0 {
		return false
	}
	number, kind, n := protowire.ConsumeTag(f.rest)
	if n >= 0 {
		f.number, f.varint, f.bytes, f.rest = number, 0, nil, f.rest[n:]
		switch kind {
		case protowire.VarintType:
			f.varint, n = protowire.ConsumeVarint(f.rest)
		case protowire.BytesType:
			f.bytes, n = protowire.ConsumeBytes(f.rest)
		default:
			n = protowire.ConsumeFieldValue(number, kind, f.rest)
		}
	}
	if n < 0 {
		f.rest, f.err = nil, errMalformed
		return false
	}
	f.rest = f.rest[n:]
	return true
}

// cut returns the bytes of the first field and what follows, if it has this number and under 16 KiB. Otherwise it returns nil and m.
func (m message) cut(number byte) (field, rest message) {
	if len(m) < 2 || m[0] != number<<3|byte(protowire.BytesType) {
		return nil, m
	}
	from, size := 2, int(m[1])
	if size >= 0x80 {
		if len(m) < 3 || m[2] >= 0x80 {
			return nil, m
		}
		from, size = 3, size&0x7f|int(m[2])<<7
	}
	if size += from; size > len(m) {
		return nil, m
	}
	return m[from:size:size], m[size:]
}

// wrapperValue is the one field of a StringValue or a BytesValue.
const wrapperValue = 1

// unwrap returns the content of a StringValue or a BytesValue. It is never nil.
func (m message) unwrap() ([]byte, error) {
	value, f := []byte{}, fields{rest: m}
	for f.next() {
		if f.number == wrapperValue && f.bytes != nil {
			value = f.bytes
		}
	}
	return value, f.err
}
