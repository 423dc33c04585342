package ids

// FirstOffsite and the volumes after it are read-only. Each stands for a point in an off-site copy that
// tables were restored from: see registry.Source. Their reads are as slow as the bucket's, so they count as InBucket.
const FirstOffsite Volume = 2_000_000_000

// Offsite reports whether the volume is one of those.
func (v Volume) Offsite() bool { return v >= FirstOffsite }

// importedBit is set in no real incarnation's number. Below it are a volume and a part, of 31 and 32 bits.
const importedBit = 1 << 63

// ImportedLog returns the writer that stands for the log in one part of an off-site point. It is sealed from the start.
func ImportedLog(source Volume, part int) Incarnation {
	return importedBit | Incarnation(source)<<32 | Incarnation(part)
}

// Imported reports whether i is an ImportedLog.
func (i Incarnation) Imported() bool { return i&importedBit != 0 }

// ImportedFrom is the inverse of ImportedLog.
func (i Incarnation) ImportedFrom() (source Volume, part int) {
	return Volume(i &^ importedBit >> 32), int(uint32(i))
}
