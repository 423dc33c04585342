// Package rowcodec codes the gateway's two messages that hold many rows: the entries of
// a MutateRows request with their results, and the chunks of a ReadRows response.
//
// Generated code takes several times as long over a row as all the rest of a
// server. So the everyday entries, results and chunks are read and written by hand,
// and anything else is left to the generated code. The tests hold the two to the
// same outcome, whatever the input.
package rowcodec

import (
	"encoding/binary"
	"math/bits"

	"google.golang.org/protobuf/encoding/protowire"
)

// The tags that we know by hand. Each is one byte: a field's number and its type.
const (
	varintTag = byte(protowire.VarintType)
	bytesTag  = byte(protowire.BytesType)

	requestTableTag    = 1<<3 | bytesTag
	requestProfileTag  = 3<<3 | bytesTag
	rowKeyTag          = 2<<3 | bytesTag // This and the next two are of a MutateRowRequest.
	rowMutationTag     = 3<<3 | bytesTag
	rowProfileTag      = 4<<3 | bytesTag
	requestEntryTag    = 2<<3 | bytesTag
	entryKeyTag        = 1<<3 | bytesTag
	entryMutationTag   = 2<<3 | bytesTag
	mutationSetTag     = 1<<3 | bytesTag
	mutationOriginTag  = 7<<3 | varintTag
	setFamilyTag       = 1<<3 | bytesTag
	setQualifierTag    = 2<<3 | bytesTag
	setTimestampTag    = 3<<3 | varintTag
	setValueTag        = 4<<3 | bytesTag
	responseResultTag  = 1<<3 | bytesTag
	resultIndexTag     = 1<<3 | varintTag
	resultStatusTag    = 2<<3 | bytesTag
	responseChunkTag   = 1<<3 | bytesTag
	chunkKeyTag        = 1<<3 | bytesTag
	chunkFamilyTag     = 2<<3 | bytesTag
	chunkQualifierTag  = 3<<3 | bytesTag
	chunkTimestampTag  = 4<<3 | varintTag
	chunkValueTag      = 6<<3 | bytesTag
	chunkLabelTag      = 5<<3 | bytesTag
	chunkValueSizeTag  = 7<<3 | varintTag
	chunkResetTag      = 8<<3 | varintTag
	chunkCommitTag     = 9<<3 | varintTag
	wrapperContentsTag = 1<<3 | bytesTag
)

// fields is what is left to read of a message. A method that does not find a well
// formed field with its tag at the front takes nothing. So a message has been wholly
// understood if, and only if, nothing is left.
type fields []byte

// bytes returns nil only if it takes nothing.
func (f *fields) bytes(tag byte) []byte {
	rest := *f
	if len(rest) < 2 || rest[0] != tag {
		return nil
	}
	if end := 2 + int(rest[1]); rest[1] < 0x80 && end <= len(rest) {
		*f = rest[end:]
		return rest[2:end]
	}
	value, n := protowire.ConsumeBytes(rest[1:])
	if n >= 0 {
		*f = rest[1+n:]
	}
	return value
}

// varint returns absent if it takes nothing.
func (f *fields) varint(tag byte, absent uint64) uint64 {
	if rest := *f; len(rest) > 0 && rest[0] == tag {
		if value, n := protowire.ConsumeVarint(rest[1:]); n >= 0 {
			*f = rest[1+n:]
			return value
		}
	}
	return absent
}

// The put functions write to out[at:], which must have room, and return where they end.

// putVarint has no loop for a number of up to 56 bits, such as the time in microseconds.
// It may write on ten bytes, however short its number.
func putVarint(out []byte, at int, x uint64) int {
	if x >= 1<<56 {
		return at + binary.PutUvarint(out[at:], x)
	}
	word, size := shortVarint(x)
	binary.LittleEndian.PutUint64(out[at:], word)
	return at + size
}

// shortVarint returns the bytes of a number of up to 56 bits, the first lowest, and how many they are.
func shortVarint(x uint64) (word uint64, size int) {
	x = x&0xfffffff | x>>28<<32
	x = x&0x00003fff_00003fff | x&0x0fffc000_0fffc000<<2
	x = x&0x007f007f_007f007f | x&0x3f803f80_3f803f80<<1
	last := (bits.Len64(x|1) - 1) / 8
	return x | 0x80808080_80808080&(1<<(8*last&63)-1), last + 1
}

// putHeader begins a field of bytes, or a nested message.
func putHeader(out []byte, at int, tag byte, size int) int {
	out[at] = tag
	for ; size >= 0x80; size >>= 7 {
		at++
		out[at] = byte(size) | 0x80
	}
	out[at+1] = byte(size)
	return at + 2
}

func putBytes(out []byte, at int, tag byte, contents []byte) int {
	at = putHeader(out, at, tag, len(contents))
	return at + copy(out[at:], contents)
}

// putWrapped writes a BytesValue or a StringValue.
func putWrapped(out []byte, at int, tag byte, contents []byte) int {
	n := len(contents)
	switch {
	case n == 0:
		return putHeader(out, at, tag, 0)
	case n < 0x80-2:
		binary.LittleEndian.PutUint32(out[at:], uint32(tag)|uint32(n+2)<<8|uint32(wrapperContentsTag)<<16|uint32(n)<<24)
		at += 4
	default:
		at = putHeader(out, putHeader(out, at, tag, 1+protowire.SizeBytes(n)), wrapperContentsTag, n)
	}
	return at + copy(out[at:], contents)
}
