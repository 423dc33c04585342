package block

import (
	"bytes"
	"slices"

	"github.com/terntables/tern/internal/model/keys"
)

// Items of text, such as JSON, lines of a log or row keys, often differ only in a few numbers and words. A template
// is what they have in common, with a hole for each of those. This file finds one; text.go encodes the items by it.

// holeKind says what a hole takes. The numbers are stored.
type holeKind uint8

const (
	integerHole holeKind = iota // A sign, and up to maxDigits digits.
	decimalHole                 // The same, or with a point that has up to maxDigits/2 on each side.
	hexHole                     // Up to hexDigits of 0-9 and a-f, or none.
	wordHole                    // Anything up to the first byte of the text that follows.
)

const (
	maxDigits = 18
	hexDigits = 16
	maxHoles  = 128
	// maxFills bounds the holes of all the items together, and so the memory that they take to decode.
	maxFills = 1 << 18
	// maxSamples is the most items that a template is learnt from.
	maxSamples = 12
)

type hole struct {
	kind holeKind
	at   int // Its place in the template's text.

	words, masks [2]uint64 // The start of the text since the last hole, for comparing without a call.
}

type template struct {
	text  []byte
	holes []hole
}

// A splitter returns the length of the first piece of some text, which is not empty.
type splitter func(text []byte) int

// splitters go from coarse to fine. Samples that one cuts into different numbers of pieces spoil only the piece that it was given.
var splitters = [...]splitter{splitAtQuotes, splitAtWords, splitAtDigits}

func splitAtQuotes(text []byte) int {
	if i := bytes.IndexByte(text, '"'); i >= 0 {
		return max(i, 1)
	}
	return len(text)
}

// splitAtWords takes a number's sign and point for part of its word.
func splitAtWords(text []byte) int {
	if _, _, n := parseNumber(text, true); n > 0 && (n == len(text) || !inWord(text[n])) {
		return n
	}
	n := 1
	for n < len(text) && inWord(text[n]) == inWord(text[0]) && text[n] != '-' {
		n++
	}
	return n
}

func splitAtDigits(text []byte) int {
	n := 1
	for n < len(text) && isDigit(text[n]) == isDigit(text[0]) {
		n++
	}
	return n
}

func isDigit(b byte) bool { return b-'0' < 10 }
func inWord(b byte) bool  { return isDigit(b) || (b|0x20)-'a' < 26 || b == '_' || b >= 0x80 }

// nextPiece returns the length of the piece of a text that starts at an offset. A dash straight after a word is no sign.
func nextPiece(text []byte, at, level int) int {
	if level > 0 && at > 0 && text[at] == '-' && inWord(text[at-1]) {
		return 1
	}
	return splitters[level](text[at:])
}

// learn makes t a template for some samples. It is only a guess: even they may not fit it.
func (t *template) learn(samples [][]byte) {
	t.text, t.holes = t.text[:0], t.holes[:0]
	t.extend(samples, 0)
	done := 0
	for i := range t.holes {
		h := &t.holes[i]
		for n, b := range t.text[done:min(h.at, done+2*wordBytes)] {
			h.words[n/wordBytes] |= uint64(b) << (n % wordBytes * 8)
			h.masks[n/wordBytes] |= 0xff << (n % wordBytes * 8)
		}
		done = h.at
	}
}

// extend appends what stands for one piece of each sample.
func (t *template) extend(pieces [][]byte, level int) {
	all := func(test func([]byte) bool) bool {
		return !slices.ContainsFunc(pieces, func(p []byte) bool { return !test(p) })
	}
	switch {
	case all(func(p []byte) bool { return bytes.Equal(p, pieces[0]) }):
		t.text = append(t.text, pieces[0]...)
	case all(func(p []byte) bool { return isNumber(p, false) }):
		// The first digits of a time seldom change, and text is quicker to copy than digits are to write.
		lead := len(pieces[0]) - wordBytes
		for _, p := range pieces {
			lead = min(lead, keys.Shared(p, pieces[0]), len(p)-wordBytes)
		}
		t.text = append(t.text, pieces[0][:max(lead, 0)]...)
		t.addHole(integerHole)
	case all(func(p []byte) bool { return isNumber(p, true) }):
		t.addHole(decimalHole)
	case all(isHex):
		for n := len(slices.MaxFunc(pieces, func(a, b []byte) int { return len(a) - len(b) })); n > 0; n -= hexDigits {
			t.addHole(hexHole)
		}
	case level == len(splitters) || !t.extendByParts(pieces, level):
		t.addHole(wordHole)
	}
}

// extendByParts reports false, and changes nothing, unless all the pieces split into as many parts.
func (t *template) extendByParts(pieces [][]byte, level int) bool {
	var parts [maxSamples][]byte
	var at [maxSamples]int
	for text, holes := len(t.text), len(t.holes); ; {
		common := commonParts(pieces, at[:], level)
		t.text = append(t.text, pieces[0][at[0]:][:common]...)
		ended := 0
		for i, p := range pieces {
			if at[i] += common; at[i] == len(p) {
				ended++
				continue
			}
			parts[i] = p[at[i]:][:nextPiece(p, at[i], level)]
			at[i] += len(parts[i])
		}
		if ended == len(pieces) {
			return true
		} else if ended > 0 {
			t.text, t.holes = t.text[:text], t.holes[:holes]
			return false
		}
		t.extend(parts[:len(pieces)], level+1)
	}
}

// commonParts returns the length of some whole parts with which all the pieces go on from their offsets.
func commonParts(pieces [][]byte, at []int, level int) int {
	if level > 0 { // These are too short for it to pay.
		return 0
	}
	common := pieces[0][at[0]:]
	for i, p := range pieces {
		common = common[:keys.Shared(common, p[at[i]:])]
	}
	return bytes.LastIndexByte(common, '"') + 1
}

// addHole adds none straight after a word, which takes in all that comes before the next text.
func (t *template) addHole(kind holeKind) {
	if n := len(t.holes); n == 0 || t.holes[n-1] != (hole{kind: wordHole, at: len(t.text)}) {
		t.holes = append(t.holes, hole{kind: kind, at: len(t.text)})
	}
}

// suits reports whether the template says anything of its items, and is within the limits for so many.
func (t *template) suits(items int) bool {
	n := len(t.holes)
	return n <= maxHoles && n*items <= maxFills && (len(t.text) > 0 || n > 0 && t.holes[0].kind != wordHole)
}
