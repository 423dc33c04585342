// Package fleet defines the workload of docs/developing/workload.md: what a fleet of devices
// sends and in what order, what dashboards ask for, and what they must get back.
//
// Everything follows from a seed by arithmetic. The package has no clock, does no
// I/O, and remembers no row: an answer is checked by making its rows again.
package fleet

// The fixed numbers of the workload. Times are simulated, in milliseconds.
const (
	// Epoch is when the first readings are taken.
	Epoch int64 = 1_800_000_000_000
	// Cycle is the period of an ordinary device, and so of the whole fleet.
	Cycle = 20_000
	// DayRows is how many readings an ordinary device takes in a day.
	DayRows = 4320
	// Day is the length of the fill phase.
	Day = DayRows * Cycle
	// WritesPerScan is how many readings are sent for each day that dashboards scan.
	WritesPerScan = 400
	// Writers is how many streams the devices are dealt into.
	Writers = 16
	// MaxDevices lets a Stream hold devices, and places in its cycle, in 32 bits.
	MaxDevices = 1 << 30

	chattyPeriod = 1000
)

// Fleet is the devices 0 to Devices-1.
type Fleet struct {
	Seed    uint64
	Devices int
}

// Device is what it takes to make one device's readings.
type Device struct {
	ID     int
	base   uint64 // All that is random about the device comes from this.
	period int64
	phase  int64 // When its first reading is taken, after Epoch. Below period.
}

// mix is one step of SplitMix64.
func mix(x uint64) uint64 {
	x += 0x9E3779B97F4A7C15
	x = (x ^ x>>30) * 0xBF58476D1CE4E5B9
	x = (x ^ x>>27) * 0x94D049BB133111EB
	return x ^ x>>31
}

// chatty returns the run of devices that send every second.
func (f Fleet) chatty() (first, count int) { return f.Devices / 2, f.Devices / 100 }

// Chatty returns the devices that send every second. No dashboard looks at them.
func (f Fleet) Chatty() []Device {
	first, count := f.chatty()
	devices := make([]Device, count)
	for i := range devices {
		devices[i] = f.Device(first + i)
	}
	return devices
}

// Device returns the device with the given number.
func (f Fleet) Device(id int) Device {
	base := mix(f.Seed ^ mix(uint64(id)))
	if first, count := f.chatty(); id >= first && id < first+count {
		return Device{id, base, chattyPeriod, int64(base % chattyPeriod)}
	}
	return Device{id, base, Cycle, int64(base % Cycle)}
}

// PerCycle returns how many readings the fleet takes in one Cycle.
func (f Fleet) PerCycle() int64 {
	_, chatty := f.chatty()
	return int64(f.Devices) + int64(chatty)*(Cycle/chattyPeriod-1)
}

// Time returns when reading n is taken.
func (d Device) Time(n int64) int64 { return Epoch + n*d.period + d.phase }

// ReadingsBefore returns how many readings are taken before time t.
func (d Device) ReadingsBefore(t int64) int64 { return (t - d.Time(0) + d.period - 1) / d.period }

// Writer returns the number of the stream that carries the device's readings.
func (d Device) Writer() int { return int(mix(uint64(d.ID)) % Writers) }

// Reading is what a device measures at one moment.
type Reading struct {
	Firmware, Sequence, Odometer, Latitude, Longitude uint64
	Speed, Heading, Fuel, Temperature, Signature      uint64
}

// Read sets r to reading n.
func (d Device) Read(r *Reading, n int64) {
	b, seq := d.base, uint64(n)
	h := mix(b ^ seq)
	r.Firmware = b & 15
	r.Sequence = seq
	r.Odometer = b>>8&0xFFFFFF + 250*seq + h&127
	r.Latitude = b>>16&0x3FFFFFFF + 40*seq + h>>8&1023
	r.Longitude = b>>32&0x3FFFFFFF + 55*seq + h>>18&1023
	r.Speed = h >> 28 & 127
	r.Heading = h >> 35 & 0xFFFF % 360
	r.Fuel = 1000 - seq/8%1000
	r.Temperature = 800 + h>>51&63
	r.Signature = mix(h)
}
