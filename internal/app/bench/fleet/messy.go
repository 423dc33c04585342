package fleet

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
)

// Messy is the shape that applications really have: text keys of uneven length,
// five columns of assorted types, and readings that come late or twice.
//
//	lisbon/10417-van#1800000012345
//	  diag   {"fw":"2.7","seq":0,"odometer":8123456,"heading":90,"temp":83.1,"sig":"9c41d07be2a5f310"}
//	  fuel   997
//	  pos    53.1234567,12.7654321
//	  speed  a big-endian int64
//	  state  moving
type Messy struct{ Fleet Fleet }

// A depot has a run of adjacent devices, so the chatty ones still crowd together.
var (
	depots = [...]string{
		"aarhus", "bratislava", "cork", "frankfurt-oder", "graz", "lisbon",
		"lyon", "newcastle-upon-tyne", "oslo", "thessaloniki", "ulm", "zaragoza",
	}
	vehicles = [...]string{"van", "truck", "bus", "refrigerated-trailer", "tanker", "pickup", "tow", "excavator"}
)

// Columns implements Shape.
func (Messy) Columns() []string { return []string{"diag", "fuel", "pos", "speed", "state"} }

// Fate implements Shape.
func (Messy) Fate(d Device, n int64) Fate {
	switch mix(^d.base^uint64(n)) % 100 {
	case 0, 1:
		return Late
	case 2:
		return Twice
	}
	return OnTime
}

// Fill implements Shape.
func (s Messy) Fill(row *Row, d Device, n int64) {
	t := d.Time(n)
	row.Micros = t * 1000
	row.Key = strconv.AppendInt(s.AppendPrefix(row.Key[:0], d), t, 10)

	var r Reading
	d.Read(&r, n)
	v := row.Values
	v[0] = appendDiagnostics(v[0][:0], &r)
	v[1] = strconv.AppendUint(v[1][:0], r.Fuel, 10)
	v[2] = appendDegrees(append(appendDegrees(v[2][:0], r.Latitude), ','), r.Longitude)
	v[3] = binary.BigEndian.AppendUint64(v[3][:0], r.Speed)
	v[4] = append(v[4][:0], state(r.Speed)...)
}

// AppendPrefix appends what all the keys of a device, and no others, begin with.
func (s Messy) AppendPrefix(b []byte, d Device) []byte {
	b = append(b, depots[int64(d.ID)*int64(len(depots))/int64(s.Fleet.Devices)]...)
	b = strconv.AppendInt(append(b, '/'), int64(d.ID), 10)
	b = append(append(b, '-'), vehicles[d.base>>4%uint64(len(vehicles))]...)
	return append(b, '#')
}

func appendDiagnostics(b []byte, r *Reading) []byte {
	b = strconv.AppendUint(append(b, `{"fw":"2.`...), r.Firmware, 10)
	b = strconv.AppendUint(append(b, `","seq":`...), r.Sequence, 10)
	b = strconv.AppendUint(append(b, `,"odometer":`...), r.Odometer, 10)
	b = strconv.AppendUint(append(b, `,"heading":`...), r.Heading, 10)
	b = strconv.AppendUint(append(b, `,"temp":`...), r.Temperature/10, 10)
	b = append(b, '.', byte('0'+r.Temperature%10))
	if r.Fuel < 100 {
		b = append(b, `,"alerts":["low-fuel"]`...)
	}
	b = strconv.AppendUint(append(b, `,"sig":"`...), r.Signature, 16)
	return append(b, `"}`...)
}

// appendDegrees writes a count of ten-millionths as a decimal fraction.
func appendDegrees(b []byte, v uint64) []byte {
	const one = 10_000_000
	b = strconv.AppendUint(b, v/one, 10)
	point := len(b)
	b = strconv.AppendUint(b, one+v%one, 10) // The leading 1 keeps the zeros.
	b[point] = '.'
	return b
}

func state(speed uint64) string {
	switch {
	case speed == 0:
		return "parked"
	case speed < 10:
		return "idle"
	case speed < 110:
		return "moving"
	}
	return "speeding"
}

// Cuts implements Shape. Text does not sort as the numbers in it do, so the cuts
// come from a sorted sample of the devices.
func (s Messy) Cuts(tablets int) [][]byte {
	const samplesPerTablet = 100
	tablets = min(tablets, s.Fleet.Devices)
	sample := make([][]byte, min(s.Fleet.Devices, tablets*samplesPerTablet))
	for i := range sample {
		id := int64(i) * int64(s.Fleet.Devices) / int64(len(sample))
		sample[i] = s.AppendPrefix(nil, s.Fleet.Device(int(id)))
	}
	slices.SortFunc(sample, bytes.Compare)
	var cuts [][]byte
	for i := 1; i < tablets; i++ {
		cuts = append(cuts, sample[i*len(sample)/tablets])
	}
	return cuts
}
