package disturb

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/base/backoff"
)

// Crew is the dashboards of the fleet, or of a part of it, with their writers.
type Crew struct {
	load.Dashboards
	ScanShare float64
}

// Victim is a server that is to be killed.
type Victim struct {
	Name    string
	rig     *scenario.Rig
	table   string
	tablets []tern.Tablet // In order.
}

// ChooseVictim ends automatic splits and moves, and returns the named server, or else that of the table's first tablet.
func ChooseVictim(ctx context.Context, rig *scenario.Rig, table, name string) (*Victim, error) {
	if err := rig.PinTablets(ctx); err != nil {
		return nil, err
	}
	for {
		if err := backoff.Sleep(ctx, scenario.QuietTime); err != nil {
			return nil, err
		}
		tablets, err := rig.Client.Tablets(ctx, table)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(tablets, func(t tern.Tablet) bool { return t.Server == "" }) {
			name = cmp.Or(name, tablets[0].Server)
			return &Victim{name, rig, table, slices.DeleteFunc(tablets, func(t tern.Tablet) bool { return t.Server != name })}, nil
		}
	}
}

// Kill is the disturbance.
func (v *Victim) Kill(ctx context.Context, out *Report) error {
	out.What = fmt.Sprintf("%s was killed, with %d tablets", v.Name, len(v.tablets))
	return out.Kill(ctx, v.rig, []string{v.Name}, v.table, v.tablets)
}

// Stall is the other disturbance: the victim runs for 0.1 s of every 2.1, until other servers have its tablets.
func (v *Victim) Stall(ctx context.Context, out *Report) error {
	const stopped, running, longest = 2 * time.Second, 100 * time.Millisecond, time.Minute
	out.What = fmt.Sprintf("%s was stopped for %v of every %v, with %d tablets", v.Name, stopped, stopped+running, len(v.tablets))
	var stalling errgroup.Group
	ctx, end := context.WithTimeout(ctx, longest)
	defer end()
	start := time.Now()
	stalling.Go(func() (err error) {
		for ; err == nil && ctx.Err() == nil; time.Sleep(running) {
			err = Pause(ctx, v.rig, v.Name, stopped)
		}
		return err
	})
	err := backoff.Until(ctx, func() error {
		tablets, err := v.rig.Client.Tablets(ctx, v.table)
		if slices.ContainsFunc(tablets, func(t tern.Tablet) bool { return t.Server == v.Name }) {
			return fmt.Errorf("%s still has tablets after %v of stalling", v.Name, time.Since(start).Round(time.Second))
		}
		return err
	})
	if err == nil {
		err = out.awaitTablets(ctx, v.rig, v.table, v.tablets, start)
	}
	end()
	return cmp.Or(stalling.Wait(), err)
}

// SetApart cuts a crew, which has written all readings before a simulated time and no others, in two. The
// second has the victim's devices. Every batch of the whole fleet has rows for the victim, and its scans
// would soon hold all the scanners, so with one crew the other tablets would have no requests left to time.
// Each call of picker returns a new source of devices to scan.
func (v *Victim) SetApart(whole Crew, f fleet.Fleet, shape fleet.Shape, at int64, picker func() func() fleet.Device) ([]Crew, error) {
	const farReading = 1 << 24
	hit, first, last := make([]bool, f.Devices), fleet.NewRow(shape), fleet.NewRow(shape)
	for id := range hit {
		shape.Fill(first, f.Device(id), 0)
		shape.Fill(last, f.Device(id), farReading)
		hit[id] = v.serves(first.Key, last.Key)
	}
	others := whole.part(func(d fleet.Device) bool { return !hit[d.ID] }, at, picker())
	if others.ScanShare == 0 {
		return nil, errors.New("one server has all the devices: ask for more --devices and --tablets")
	}
	return []Crew{others, whole.part(func(d fleet.Device) bool { return hit[d.ID] }, at, picker())}, nil
}

// serves reports whether the victim has any key from first to last, both included.
func (v *Victim) serves(first, last []byte) bool {
	i := sort.Search(len(v.tablets), func(i int) bool { return len(v.tablets[i].End) == 0 || bytes.Compare(first, v.tablets[i].End) < 0 })
	return i < len(v.tablets) && bytes.Compare(v.tablets[i].Start, last) <= 0
}

// part returns a crew that carries on with some of the devices, and the scans that would have gone to them.
func (c Crew) part(has func(fleet.Device) bool, at int64, pick func() fleet.Device) Crew {
	const draws = 100_000
	c.Writers, c.ScanShare = c.Writers.Part(has, at), 0
	for range draws {
		if has(pick()) {
			c.ScanShare += 1.0 / draws
		}
	}
	c.Pick = func() fleet.Device {
		for {
			if d := pick(); has(d) {
				return d
			}
		}
	}
	return c
}
