package block

// skipColumn passes over what column would decode. It checks only as much as it must to find the end.
func (d *decoder) skipColumn(count int) {
	d.nesting++
	defer func() { d.nesting-- }()
	if !d.require(d.nesting <= maxNesting[d.version] && count > 0) {
		return
	}
	switch d.byte() {
	case asConstant:
		d.skipBlob(d.int(MaxBytes))
	case asFixed, asPlanes:
		d.skipBlob(d.int(MaxBytes/count) * count)
	case asLanes:
		for width := d.int(MaxBytes / count); width > 0 && !d.failed; width -= wordBytes {
			d.skipNumbers(count)
		}
	case asUneven:
		lengths, size := d.list(&d.words, count), uint64(0)
		for i := range count {
			size += getWord(lengths, i*wordBytes)
		}
		d.skipBlob(int(min(size, MaxBytes)))
	case asPrefixed:
		d.skipNumbers(count)
		d.skipColumn(count)
	case asRuns:
		runs := d.int(count)
		d.skipNumbers(runs)
		d.skipColumn(runs)
	case asGroups:
		d.skipGroups(count)
	case asDictionary:
		distinct := d.int(count)
		d.skipNumbers(count)
		d.skipColumn(distinct)
	case asTemplate:
		d.skipTemplate(count)
	default:
		d.require(false)
	}
}

func (d *decoder) skipBlob(size int) {
	if d.byte() != blobStored {
		size = d.int(len(d.rest))
	}
	d.bytes(size)
}

func (d *decoder) skipGroups(count int) {
	n := d.int(maxGroups)
	d.words = resize(d.words, count)
	d.labels(d.words)
	counts, _ := d.countLabels(d.words, n)
	for _, items := range counts[:n] {
		d.skipColumn(items)
	}
}

func (d *decoder) skipTemplate(count int) {
	d.int(MaxBytes)
	if misfits := d.int(count - 1); misfits > 0 {
		d.skipNumbers(misfits)
		d.skipColumn(misfits)
		count -= misfits
	}
	d.bytes(d.int(MaxBytes))
	for range d.int(maxHoles) {
		kind := holeKind(d.int(int(wordHole)))
		if d.int(MaxBytes); kind == decimalHole {
			d.int(maxDigits)
		}
		if kind == wordHole {
			d.skipColumn(count)
		} else {
			d.skipNumbers(count)
			d.skipNumbers(count)
		}
	}
}
