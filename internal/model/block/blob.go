package block

import (
	"bytes"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// A blob is bytes whose length the reader knows. It starts with one of these.
const (
	blobStored = iota
	blobS2
	blobZstd
)

const (
	// Under these lengths a compressor seldom repays the cost of starting it.
	minS2Bytes   = 192
	minZstdBytes = 64

	// A blob of hugeBytes or more is compressed only if that halves it. Otherwise it is read where it lies, which spares a copy.
	hugeBytes = 64 << 20

	// zstdWindowBytes is more than most blocks, and bounds each encoder's memory.
	zstdWindowBytes = 256 << 10
	// zstdSpareBytes after its output let the decoder copy in whole words.
	zstdSpareBytes = 32
)

// zstdDecoder is safe for concurrent use, and writes no more than it is given
// room for. Its options are constant, so making it cannot fail.
var zstdDecoder, _ = zstd.NewReader(nil,
	zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(MaxBytes))

func (e *encoder) blob(dst, data []byte) []byte { return e.blobWith(e.effort, dst, data) }

func (e *encoder) blobWith(effort Effort, dst, data []byte) []byte {
	method, packed := byte(blobStored), data
	switch {
	case effort == Small && len(data) >= minZstdBytes && sniff(data) != noise:
		method, packed = blobZstd, e.zstd(data)
	case effort != Raw && effort != Light && len(data) >= minS2Bytes && len(data) <= MaxBytes:
		// Even noise may be repeated, and s2 finds that out at the speed of a copy.
		scratch := e.compressed
		if len(data) > maxPooledBytes { // If it stays as it is, the same memory serves for that.
			dst = slices.Grow(dst, s2.MaxEncodedLen(len(data)))
			scratch = dst[len(dst):]
		}
		method, packed = blobS2, s2.Encode(scratch[:cap(scratch)], data) //nolint:staticcheck // Deprecated, but faster than LZ4: journal 010.
		if len(data) <= maxPooledBytes {
			e.compressed = packed
		}
	}
	if len(packed) >= len(data)-len(data)/32 || len(data) >= hugeBytes && len(packed) > len(data)/2 {
		return append(append(dst, blobStored), data...)
	}
	if len(data) > maxPooledBytes {
		dst = slices.Clip(dst) // What follows may be packed itself.
	}
	return append(appendInt(append(dst, method), len(packed)), packed...)
}

// zstd returns data compressed, or failing that as it is.
//
// It uses the stream interface, because EncodeAll passes its state through a
// channel, and a pooled channel may not leave the synctest bubble that made it.
func (e *encoder) zstd(data []byte) []byte {
	if e.zstdWriter == nil {
		w, err := zstd.NewWriter(nil,
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
			zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(zstdWindowBytes))
		if err != nil {
			return data
		}
		e.zstdWriter, e.zstdOutput = w, new(bytes.Buffer)
	}
	e.zstdOutput.Reset()
	e.zstdWriter.ResetContentSize(e.zstdOutput, int64(len(data)))
	if _, err := e.zstdWriter.Write(data); err != nil || e.zstdWriter.Close() != nil {
		return data
	}
	return e.zstdOutput.Bytes()
}

// data makes a blob of a size the data of c.
func (d *decoder) data(c *column, size int) {
	if size >= hugeBytes && len(d.rest) > size && d.rest[0] == blobStored {
		d.byte()
		c.data, c.lent = slices.Clip(d.bytes(size)), true
		return
	}
	c.data = resize(c.data, size+zstdSpareBytes)[:size]
	d.blob(c.data)
}

// blob fills out exactly. It may overwrite what out has capacity for.
func (d *decoder) blob(out []byte) {
	method := d.byte()
	if method == blobStored {
		copy(out, d.bytes(len(out)))
		return
	}
	packed := d.bytes(d.int(len(d.rest)))
	switch method {
	case blobS2:
		if n, err := s2.DecodedLen(packed); d.require(err == nil && n == len(out)) {
			_, err = s2.Decode(out, packed)
			d.require(err == nil)
		}
	case blobZstd:
		got, err := zstdDecoder.DecodeAll(packed, out[:0:min(cap(out), len(out)+zstdSpareBytes)])
		if d.require(err == nil && len(got) == len(out)) {
			copy(out, got) // Nothing to do, unless the decoder moved it.
		}
	default:
		d.require(false)
	}
}

// labels fills out from a blob. The columns of a block have the same labels as a rule, and a compressor is slow to repeat so short a pattern.
func (d *decoder) labels(out []byte) {
	if len(out) == len(d.lastLabels) && len(d.lastPacked) > 0 && bytes.HasPrefix(d.rest, d.lastPacked) {
		d.bytes(len(d.lastPacked))
		copy(out, d.lastLabels)
		return
	}
	packed := d.rest
	if d.blob(out); !d.failed {
		d.lastPacked, d.lastLabels = append(d.lastPacked[:0], packed[:len(packed)-len(d.rest)]...), append(d.lastLabels[:0], out...)
	}
}

// texture is what a sample says about some bytes.
type texture uint8

const (
	mixed texture = iota
	text          // Printable ASCII.
	noise         // Every byte is about as likely as any other.
)

func sniff(data []byte) texture {
	const (
		pieces, pieceBytes = 8, 64
		sampleBytes        = pieces * pieceBytes
		noisePairs         = sampleBytes * sampleBytes / 2 / 256 // Equal by chance.
	)
	if len(data) < sampleBytes {
		return mixed
	}
	var seen [256]uint16
	pairs, printable := 0, true
	for i := range pieces {
		piece := data[i*(len(data)/pieces):][:pieceBytes]
		printable = printable && isPrintable(piece)
		if pairs >= noisePairs*5/4 { // Most bytes are known not to be noise after a piece or two.
			continue
		}
		for _, b := range piece {
			pairs += int(seen[b])
			seen[b]++
		}
	}
	switch {
	case pairs < noisePairs*5/4:
		return noise
	case printable:
		return text
	}
	return mixed
}

// isPrintable reports whether all the bytes of some whole words are from ' ' to '~'.
func isPrintable(words []byte) bool {
	const ones = 0x0101010101010101
	var outside uint64 // Some byte's high bit is set, if any byte is out of range.
	for at := 0; at < len(words); at += wordBytes {
		word := getWord(words, at)
		outside |= word | (word - ' '*ones) | (word + ones)
	}
	return outside&(0x80*ones) == 0
}
