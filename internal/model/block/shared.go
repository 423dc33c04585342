package block

import (
	"slices"
	"unsafe"
)

// The cells of a row have one key, and the rows of a table a few names of columns. This file builds
// columns whose equal items share their bytes, so that they are compared and copied by their places alone.

// share appends an item that the column has already.
func (c *column) share(p place) {
	c.places = append(c.places, p)
	c.scattered, c.saved = true, c.saved+int(p.to-p.from)
	c.count++
}

// shareTimes is share, n times over.
func (c *column) shareTimes(p place, n int) {
	c.places = slices.Grow(c.places, n)[:c.count+n]
	for i, added := 0, c.places[c.count:]; i < len(added); i++ {
		added[i] = p
	}
	c.count, c.scattered, c.saved = c.count+n, c.scattered || n > 0, c.saved+n*int(p.to-p.from)
}

// repeatTail appends the last n items again, to a column that is not fixed, and returns their size.
func (c *column) repeatTail(n int) int {
	if !c.uneven() {
		c.count += n
		return n * c.width
	}
	saved := c.saved
	c.shareEvery(c.places[c.count-n:], 1)
	return c.saved - saved
}

// shareEvery is share for every step-th of some places.
func (c *column) shareEvery(from []place, step int) {
	n, saved := len(from), c.saved
	if step > 1 {
		n = (n + step - 1) / step
	}
	c.places = slices.Grow(c.places, n)[:c.count+n]
	for i, added := 0, c.places[c.count:]; i < len(added); i++ {
		p := from[i*step]
		added[i], saved = p, saved+int(p.to-p.from)
	}
	c.count, c.scattered, c.saved = c.count+n, true, saved
}

// scatterInPlace gives a column that is not empty a place for each item, and copies none.
func (c *column) scatterInPlace() {
	if c.uneven() {
		return
	}
	size, places := c.size(), resize(c.places, c.count)
	for i := range places {
		places[i] = c.place(i)
	}
	c.places, c.width, c.stride = places, 0, 0
	c.scatter(size, c.count)
}

// addKey is add for an item that may well be the last one again.
func (c *column) addKey(item []byte) {
	n := len(item)
	if c.count > 0 && n > 0 {
		if last := c.at(c.count - 1); len(last) == n && last[n-1] == item[n-1] && last[n/2-n/16] == item[n/2-n/16] && string(last) == string(item) {
			c.repeatLast()
			return
		}
	}
	if !c.addFixed(item) {
		if c.count > 1 && c.constant() {
			c.scatterInPlace()
		}
		c.add(item)
	}
}

// repeatLast appends the last item again.
func (c *column) repeatLast() {
	if c.constant() {
		c.count++
		return
	}
	c.scatterInPlace()
	c.share(c.places[c.count-1])
}

// addKeys is addRange, except that neighbours that share one key in src go on sharing it.
func (c *column) addKeys(src *column, from, to int) {
	if !src.scattered && !src.constant() {
		c.addRange(src, from, to)
		return
	}
	for tried := false; from < to; {
		if c.uneven() && src.uneven() && !tried && string(c.at(c.count-1)) != string(src.at(from)) {
			if tried = true; c.addStretch(src.data, src.places[from:to]) {
				return
			}
		}
		end := src.runEnd(from, to)
		c.addKey(src.at(from))
		if repeats := end - from - 1; c.constant() {
			c.count += repeats
		} else if repeats > 0 {
			c.scatterInPlace()
			c.shareTimes(c.places[c.count-1], repeats)
		}
		from = end
	}
}

// addStretch appends some items to an uneven column with one copy, if they lie between the first and the last, with no more than their size.
func (c *column) addStretch(data []byte, items []place) bool {
	from, to := items[0].from, items[len(items)-1].to
	size, shift := 0, uint32(len(c.data))-from
	places := slices.Grow(c.places, len(items))[:c.count+len(items)]
	added := places[c.count:][:len(items)]
	for i, p := range items {
		if p.from < from || p.to > to {
			return false
		}
		added[i], size = place{p.from + shift, p.to + shift}, size+int(p.to-p.from)
	}
	if int(to-from) > size {
		return false
	}
	c.data, c.places, c.count = append(c.data, data[from:to]...), places, len(places)
	c.scattered, c.saved = true, c.saved+size-int(to-from)
	return true
}

// runEnd returns the first item after i that differs from it, or else limit.
func (c *column) runEnd(i, limit int) int {
	if c.constant() {
		return limit
	}
	if c.stride == wordBytes {
		word := getWord(c.data, i*wordBytes)
		for i++; i < limit && getWord(c.data, i*wordBytes) == word; {
			i++
		}
		return i
	}
	p := c.place(i)
	item := c.data[p.from:p.to]
	if i++; c.uneven() {
		for places := c.places[:limit]; i < len(places) && places[i] == p; {
			i++
		}
	}
	for ; i < limit; i++ {
		if next := c.place(i); next != p {
			// Neighbours mostly differ in their lengths or near their ends.
			if n := len(item); int(next.to-next.from) != n ||
				n >= wordBytes && getWord(item, n-wordBytes) != getWord(c.data, int(next.to)-wordBytes) || string(item) != string(c.data[next.from:next.to]) {
				break
			}
		}
	}
	return i
}

// cycle returns a small n for which every item is known to equal the nth before it, or else c.count.
func (c *column) cycle() int {
	if c.scattered {
		if n := 1 + slices.Index(c.places[1:min(c.count, maxGroups+1)], c.places[0]); n > 0 && bytesOf(c.places[n:]) == bytesOf(c.places[:c.count-n]) {
			return n
		}
	}
	return c.count
}

// bytesOf lets places be compared many at a time.
func bytesOf(places []place) string {
	return unsafe.String((*byte)(unsafe.Pointer(unsafe.SliceData(places))), len(places)*int(unsafe.Sizeof(place{})))
}

// sameName is bytes.Equal, without a call for the few bytes of a usual name.
func sameName(a, b []byte) bool {
	if len(a) != len(b) || len(a) > wordBytes {
		return string(a) == string(b)
	}
	for i := range a {
		if a[i] != b[i] {
			return false
		}
	}
	return true
}

// addName is add for an item that may well be one of the last few, and most likely as far back as the last was.
func (c *column) addName(item []byte) {
	if n := len(c.places); c.period > 0 {
		if p := c.places[n-c.period]; sameName(c.data[p.from:p.to], item) {
			c.share(p)
			return
		}
	}
	if c.addRepeat(item) {
		return
	}
	// Names that have long been all different are data, and are looked for only now and then.
	if c.misses++; c.misses <= 2*maxGroups || c.misses%maxGroups == 0 {
		for back := 1; back <= min(c.count, maxGroups); back++ {
			if string(c.at(c.count-back)) == string(item) {
				c.scatterInPlace()
				c.period, c.misses = back, 0
				c.share(c.places[c.count-back])
				return
			}
		}
	}
	c.add(item)
}

// addNames is addRange, except that items that share their bytes in src mostly go on sharing them.
func (c *column) addNames(src *column, from, to int) {
	if !src.scattered {
		c.addRange(src, from, to)
		return
	}
	c.places = slices.Grow(c.places, to-from)
	for i := from; i < to; {
		c.addName(src.at(i))
		for i++; c.constant() && i < to && src.places[i] == src.places[i-1]; i++ {
			c.count++
		}
		if c.period == 0 || i-c.period < from {
			continue
		}
		places, period, saved := c.places, c.period, 0
		for ; i < to && src.places[i] == src.places[i-period]; i++ {
			p := places[len(places)-period]
			places, saved = append(places, p), saved+int(p.to-p.from)
		}
		c.places, c.count, c.saved = places, len(places), c.saved+saved
	}
}

// addScattered appends copies of some items to an uneven column.
func (c *column) addScattered(data []byte, items []place) {
	const short = 32 // So many bytes are copied without a call.
	at, size := len(c.data), 0
	for _, p := range items {
		size += int(p.to - p.from)
	}
	out, places := slices.Grow(c.data, size+short)[:at+size+short], slices.Grow(c.places, len(items))
	for _, p := range items {
		n := int(p.to - p.from)
		if item := data[p.from:]; n <= short && len(item) >= short {
			*(*[short]byte)(out[at:]) = *(*[short]byte)(item)
		} else {
			copy(out[at:], item[:n])
		}
		places, at = append(places, place{uint32(at), uint32(at + n)}), at+n
	}
	c.data, c.places, c.count = out[:at], places, len(places)
}
