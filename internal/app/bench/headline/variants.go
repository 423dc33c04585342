package headline

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
	"github.com/spf13/pflag"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/bench/schemas"
)

// The sizes of the variants, and what they change the defaults to.
const (
	manyTabletsEach = 2000
	manyDevices     = 40_000_000
	maxCallers      = 100_000
	unbatchedRate   = 100_000
	longSeconds     = 30 * 60
	longRate        = 500_000 // Ten minutes of it take 15 GB, in three copies.

	// readBackDevices are read in full after a run that had no scans.
	readBackDevices = 10_000
	// zstdDevices, evenly spaced, have one chatty device among them, as the fleet does.
	zstdDevices = 100
)

// variants are the ways in which a run can differ from the headline.
type variants struct {
	messy, writesOnly, stream                       bool
	cold, manyTablets, manyDevices, unbatched, long bool
	callers                                         int
	expiry                                          float64
	disturb                                         string
	schema                                          string
	steps                                           []int64
}

func (v *variants) addVariantFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&v.messy, "messy", false, "text keys, five columns, and readings that come late or twice")
	flags.StringVar(&v.schema, "schema", "", "another layout of the readings: "+strings.Join(schemas.Names, ", "))
	flags.BoolVar(&v.writesOnly, "writes-only", false, "no fill and no scans, for a fleet whose day would not fit on the disk; a sample is read back")
	flags.BoolVar(&v.cold, "cold", false, "scan all devices alike, with memtables, block caches and page caches under a quarter of the data")
	flags.BoolVar(&v.manyTablets, "many-tablets", false, "2,000 tablets on each server")
	flags.BoolVar(&v.manyDevices, "many-devices", false, "--writes-only, from 40 million devices")
	flags.BoolVar(&v.unbatched, "unbatched", false, "one reading a call, 100,000 a second; then lone writes")
	flags.IntVar(&v.callers, "callers", 1000, "with --unbatched, how many writes may be unanswered")
	flags.BoolVar(&v.long, "long", false, "30 minutes at 500,000 a second, with cells that expire after a third of the run")
	flags.BoolVar(&v.stream, "stream", false, "give the table a change stream after the fill, which one reader follows")
	flags.Float64Var(&v.expiry, "expiry", 0, "with --long, the seconds after which cells expire instead")
	flags.StringVar(&v.disturb, "disturb", "", "what happens in the second half of the steady phase: "+strings.Join(disturbances, ", "))
	flags.Int64SliceVar(&v.steps, "steps", nil, "rates to run in turn on one fill, for --seconds each, in place of --rate")
}

// applyVariants changes the defaults, but no flag that was given.
func (o *options) applyVariants(given func(flag string) bool) error {
	switch {
	case o.manyTablets && given("tablets"):
		return errors.New("--many-tablets decides --tablets: drop one")
	case len(o.steps) > 0 && given("rate"):
		return errors.New("--steps takes the place of --rate: drop one")
	}
	o.writesOnly = o.writesOnly || o.manyDevices
	if o.manyDevices && !given("devices") {
		o.devices = manyDevices
	}
	if o.long && !given("seconds") {
		o.seconds = longSeconds
	}
	if o.long && !given("rate") {
		o.rate = longRate
	}
	if o.unbatched && !given("rate") {
		o.rate = unbatchedRate
	}
	return nil
}

func (o *options) checkVariants() error {
	stepped, disturbed, scheduled := len(o.steps) > 0, o.disturb != "", o.rate > 0 && o.seconds > 0
	switch {
	case o.writesOnly && o.scans > 0:
		return errors.New("--writes-only leaves no day to scan: drop it or --scans")
	case slices.ContainsFunc(o.steps, func(rate int64) bool { return rate < 1 || rate > scenario.MaxRate }):
		return fmt.Errorf("--steps must each be from 1 to %d", scenario.MaxRate)
	case o.callers < fleet.Writers || o.callers > maxCallers:
		return scenario.Within("callers", o.callers, fleet.Writers, maxCallers)
	case disturbed && !slices.Contains(disturbances, o.disturb):
		return scenario.OneOf("disturb", o.disturb, disturbances...)
	case disturbed && (stepped || o.long || o.writesOnly || !scheduled):
		return errors.New("--disturb needs a fill, and one fixed --rate for some --seconds")
	case o.disturb == killServer && o.api != scenario.NativeAPI:
		return errors.New("--disturb kill-server needs --api native")
	case o.expiry != 0 && !(o.long && o.expiry >= 1 && o.expiry <= o.seconds):
		return errors.New("--expiry needs --long, and must be from 1 to --seconds")
	case o.long && (stepped || o.cold || o.writesOnly || !scheduled):
		return errors.New("--long needs one fixed --rate for some --seconds, and cannot be --cold or --writes-only")
	case o.cold && (o.writesOnly || strings.Contains(strings.Join(o.ServerFlags, " "), "--cache-bytes")):
		return errors.New("--cold needs a fill, and sets the servers' --cache-bytes itself")
	}
	return nil
}

// readBack checks a sample of what a run with no scans has written.
func (r *run) readBack(ctx context.Context) (err error) {
	if r.writesOnly {
		r.record.readBack, err = r.crews[0].ReadBack(ctx, readBackDevices)
	}
	return err
}

// readBackChatty checks all that the chatty devices wrote, which no dashboard has read. It
// is the last phase, so that it changes no figure, not even by filling a cache.
func (r *run) readBackChatty(ctx context.Context) error {
	for _, c := range r.crews {
		rows, err := c.ReadBackChatty(ctx)
		if err != nil {
			return err
		}
		r.record.chattyRows += rows
	}
	return nil
}

// writeAlone times single writes on the idle cluster.
func (r *run) writeAlone(ctx context.Context) (err error) {
	if r.unbatched {
		r.record.alone, err = r.crews[0].Writers.Alone(ctx, scenario.Duration(r.idle))
	}
	return err
}

// compressSample gives messy rows their yardstick: a sample of the devices' rows,
// in key order, as one zstd stream. It has only keys and values, each after a byte
// for its length, so the store must also pay for timestamps, names and indexes.
func (r *run) compressSample(context.Context) error {
	if !r.messy {
		return nil
	}
	var (
		packed  byteCounter
		rows    int64
		plain   []byte
		row     = fleet.NewRow(r.shape)
		devices = min(zstdDevices, r.devices)
		until   = fleet.Epoch + r.acknowledged()*fleet.Cycle/r.fleet.PerCycle()
	)
	encoder, err := zstd.NewWriter(&packed, zstd.WithEncoderLevel(zstd.EncoderLevelFromZstd(1)))
	if err != nil {
		return err
	}
	for i := range devices {
		d := r.fleet.Device(i * r.devices / devices)
		for n := int64(0); d.Time(n) < until; n, rows = n+1, rows+1 {
			r.shape.Fill(row, d, n)
			plain = append(append(plain[:0], byte(len(row.Key))), row.Key...)
			for _, value := range row.Values {
				plain = append(append(plain, byte(len(value))), value...)
			}
			_, _ = encoder.Write(plain) // Close repeats any error.
		}
	}
	err = encoder.Close()
	r.record.zstd = fleet.Tally{Readings: rows, Bytes: int64(packed)}
	return err
}

type byteCounter int64

func (c *byteCounter) Write(p []byte) (int, error) {
	*c += byteCounter(len(p))
	return len(p), nil
}
