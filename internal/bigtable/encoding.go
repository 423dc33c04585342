package bigtable

import (
	"encoding/binary"
	"math/bits"

	"google.golang.org/protobuf/encoding/protowire"
)

// Generated code takes several times as long over a row as all the rest of a
// server. So the everyday entries, results and chunks are read and written by hand,
// and anything else is left to the generated code. The tests hold the two to the
// same outcome, whatever the input.

// The tags that we know by hand. Each is one byte: a field's number and its type.
const (
	varintTag = byte(protowire.VarintType)
	bytesTag  = byte(protowire.BytesType)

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
	chunkCommitTag     = 9<<3 | varintTag
	wrapperContentsTag = 1<<3 | bytesTag
)

// encodedMessage is what call.SendMsg sends as it is.
type encodedMessage []byte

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

// The functions that append a field, and those that give its size, leave it out if
// it is zero or empty.

func varintSize(x uint64) int {
	if x == 0 {
		return 0
	}
	return 1 + (9*bits.Len64(x)+64)/64
}

func bytesSize(b []byte) int { return varintSize(uint64(len(b))) + len(b) }

func appendVarint(dst []byte, tag byte, x uint64) []byte {
	if x == 0 {
		return dst
	}
	return binary.AppendUvarint(append(dst, tag), x)
}

func appendBytes(dst []byte, tag byte, b []byte) []byte {
	return append(appendVarint(dst, tag, uint64(len(b))), b...)
}

// appendHeader begins a nested message, which may be empty.
func appendHeader(dst []byte, tag byte, size int) []byte {
	return binary.AppendUvarint(append(dst, tag), uint64(size))
}
