package block

import (
	"bytes"
	"slices"
)

const (
	// maxTextBytes is the longest item that a template is learnt from.
	maxTextBytes = 1 << 10
	// maxTemplates is how many a column may have. Each takes the items that did not fit the one before.
	maxTemplates = 3
	// maxDictionary is the most distinct items that are looked for.
	maxDictionary = 64
)

// textScratch is the memory for encoding by one template.
type textScratch struct {
	template
	fills     []uint64 // For each hole, the values of all the items, and then their shapes. A word has its place instead.
	fit       int      // How many items have.
	misfits   column
	misfitsAt []uint64
}

func looksLikeText(c *column) bool {
	for _, item := range [...][]byte{c.at(0), c.at(c.count - 1)} {
		if len(item) > maxTextBytes || slices.ContainsFunc(item[:min(len(item), 32)], func(b byte) bool { return b < '\t' }) {
			return false
		}
	}
	return true
}

// text encodes a column by a dictionary or by up to so many templates. It appends nothing if neither suits.
func (e *encoder) text(dst []byte, c *column, templates int) []byte {
	if !e.newest || e.plain(c) || !looksLikeText(c) {
		return dst
	}
	if with := e.dictionary(dst, c); len(with) > len(dst) || templates == 0 {
		return with
	}
	if s := &e.texts[templates-1]; s.fitTemplate(c) {
		return e.byTemplate(dst, c, s, templates)
	}
	return dst
}

// dictionary stores each distinct item once, if they are few.
func (e *encoder) dictionary(dst []byte, c *column) []byte {
	distinct := e.spare.take()
	defer e.spare.giveBack(1)
	e.numbers = resize(e.numbers, c.count)
	var marks [maxDictionary]uint64 // Of the distinct items.
	var hints [256]uint8            // By the hash of a mark, the index that it had last.
	for i := range e.numbers {
		p := c.place(i)
		item := c.data[p.from:p.to]
		mark := fingerprint(item)
		is := func(index int) bool {
			return marks[index] == mark && (len(item) < wordBytes || string(item) == string(distinct.at(index)))
		}
		hint := &hints[mark*0x9e3779b97f4a7c15>>56]
		index := int(*hint)
		if index >= distinct.count || !is(index) {
			for index = 0; index < distinct.count && !is(index); {
				index++
			}
			if *hint = uint8(index); index == distinct.count {
				if index >= min(maxDictionary, c.count/3, minItems+i/3) {
					return dst
				}
				distinct.add(item)
				marks[index] = mark
			}
		}
		e.numbers[i] = uint64(index)
	}
	if distinct.count == 1 {
		return e.asItIs(dst, distinct)
	}
	e.usedNewest = true
	dst = e.appendNumbers(appendInt(append(dst, asDictionary), distinct.count), e.numbers, 0)
	if distinct.size() < minS2Bytes { // The compressor would take longer to start than all the rest.
		defer func(effort Effort) { e.effort = effort }(e.effort)
		e.effort = Raw
	}
	return e.asItIs(dst, distinct)
}

// fingerprint is the same for equal items. An item that is shorter than a word shares it with no other.
func fingerprint(item []byte) uint64 {
	n := min(len(item), wordBytes)
	if cap(item) < wordBytes {
		item = append(make([]byte, 0, wordBytes), item...)
	}
	return getWord(item[:wordBytes], 0)&(1<<(8*min(n, wordBytes-1))-1) | uint64(n)<<56
}

// fitTemplate learns a template from a sample of the items, and reports whether enough of them fit it.
func (s *textScratch) fitTemplate(c *column) bool {
	samples := make([][]byte, 0, maxSamples)
	quotes := bytes.Count(c.at(c.count/2), []byte{'"'})
	// What seldom differs is mostly the same in the first sample. So if many do not fit, some of those join it.
	for _, from := range [...]*column{c, &s.misfits} {
		const each = maxSamples/2 - 1
		known := len(samples)
		for i := range each {
			item := from.at(min(i*from.count/(each-1), from.count-1))
			if len(item) <= maxTextBytes && bytes.Count(item, []byte{'"'}) == quotes {
				samples = append(samples, item)
			}
		}
		if len(samples) == known {
			return known > 0 && s.fit*4 >= c.count
		}
		if s.learn(samples); !s.suits(c.count) || known == 0 && s.hasProse(samples) {
			return false
		}
		if s.fillAll(c); s.misfits.count*16 <= c.count {
			break
		}
	}
	return s.fit*4 >= c.count
}

// hasProse reports whether the samples have long words that are all different. Those would need a compressor, which can as well take whole items.
func (s *textScratch) hasProse(samples [][]byte) bool {
	const longWordBytes = 6
	n := len(samples)
	s.fills = resize(s.fills, (2*len(s.holes)+1)*n)
	for i, item := range samples {
		if !s.fill(item, 0, s.fills[i:], n) {
			return false
		}
	}
	for h := range s.holes {
		word := func(i int) []byte { return samples[i][s.fills[2*h*n+i]:s.fills[(2*h+1)*n+i]] }
		size, distinct := 0, s.holes[h].kind == wordHole
		for i := 0; i < n && distinct; i++ {
			size += len(word(i))
			for j := range i {
				distinct = distinct && !bytes.Equal(word(i), word(j))
			}
		}
		if distinct && size >= n*longWordBytes {
			return true
		}
	}
	return false
}

func (s *textScratch) fillAll(c *column) {
	s.fills, s.fit, s.misfitsAt = resize(s.fills, (2*len(s.holes)+1)*c.count), 0, s.misfitsAt[:0]
	s.misfits.reset()
	for i := range c.count {
		if p := c.place(i); s.fill(c.data[:p.to], int(p.from), s.fills[s.fit:], c.count) {
			s.fit++
		} else {
			s.misfits.add(c.at(i))
			s.misfitsAt = append(s.misfitsAt, uint64(i))
		}
	}
}

// fill reports whether the item data[at:] fits, and writes two numbers for each hole, stride apart.
func (t *template) fill(data []byte, at int, fills []uint64, stride int) bool {
	done := 0 // Of the template's text.
	for i := range t.holes {
		h := &t.holes[i]
		length := h.at - done
		if rest := data[at:]; length <= 2*wordBytes && length <= len(rest) && cap(rest) >= 2*wordBytes {
			if rest = rest[:2*wordBytes]; (getWord(rest, 0)&h.masks[0]^h.words[0])|(getWord(rest, wordBytes)&h.masks[1]^h.words[1]) != 0 {
				return false
			}
		} else if !bytes.HasPrefix(rest, t.text[done:h.at]) {
			return false
		}
		at, done = at+length, h.at
		var value, shape uint64
		var n int
		switch rest := data[at:]; h.kind {
		case hexHole:
			value, n = parseHex(rest)
			shape = uint64(n)
		case wordHole:
			if n = len(rest) - (len(t.text) - done); i+1 < len(t.holes) {
				n = bytes.IndexByte(rest, t.text[done])
			}
			if value, shape = uint64(at), uint64(at+n); n < 0 {
				return false
			}
		default:
			if value, shape, n = parseNumber(rest, h.kind == decimalHole); n == 0 {
				return false
			}
		}
		fills[2*i*stride], fills[(2*i+1)*stride], at = value, shape, at+n
	}
	return len(data)-at == len(t.text)-done && (at == len(data) || string(data[at:]) == string(t.text[done:]))
}

func (e *encoder) byTemplate(dst []byte, c *column, s *textScratch, templates int) []byte {
	start := len(dst)
	dst = appendInt(appendInt(append(dst, asTemplate), c.size()), s.misfits.count)
	if s.misfits.count > 0 {
		dst = e.columnWith(e.appendNumbers(dst, s.misfitsAt, 0), &s.misfits, false, templates-1)
	}
	dst = appendInt(append(appendInt(dst, len(s.text)), s.text...), len(s.holes))
	done := 0
	for i, h := range s.holes {
		dst, done = appendInt(append(dst, byte(h.kind)), h.at-done), h.at
		values, shapes := s.fills[2*i*c.count:][:s.fit], s.fills[(2*i+1)*c.count:][:s.fit]
		if h.kind == wordHole {
			words := e.spare.take()
			for j, from := range values {
				words.add(c.data[from:shapes[j]])
			}
			dst = e.columnWith(dst, words, false, 0)
			e.spare.giveBack(1)
			continue
		}
		if h.kind == decimalHole {
			scale, ok := alignPoints(values, shapes)
			if dst = append(dst, byte(scale)); !ok {
				return dst[:start]
			}
		}
		dst = e.appendNumbers(e.appendNumbers(dst, values, 0), shapes, 0)
	}
	e.usedNewest = true
	return dst
}

// alignPoints gives all the values as many digits after the point as any has, if they have room. Like numbers then have like values.
func alignPoints(values, shapes []uint64) (scale uint64, ok bool) {
	var whole uint64
	for _, shape := range shapes {
		whole, scale = max(whole, shape%fractionShape), max(scale, shape/fractionShape)
	}
	for i, shape := range shapes {
		values[i] *= powersOfTen[scale-shape/fractionShape]
	}
	return scale, whole+scale <= maxDigits
}
