package demo

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"time"
)

const (
	day    = 24 * time.Hour
	period = 20 * time.Second
)

// reading is what a refrigerated truck reports.
type reading struct {
	at                          time.Time
	state                       string
	speed, fuel, cargo, outside float64 // In km/h, per cent, and degrees Celsius.
}

func prefixOf(truck int) string { return fmt.Sprintf("truck-%05d#", truck) }

// readings yields a truck's between two times. They depend only on the truck and the time, so a second demo continues the first.
func readings(truck int, from, until time.Time) iter.Seq[reading] {
	return func(yield func(reading) bool) {
		for midnight := from.UTC().Truncate(day); midnight.Before(until); midnight = midnight.Add(day) {
			for r := range dayOf(truck, midnight) {
				if !r.at.Before(from) && r.at.Before(until) && !yield(r) {
					return
				}
			}
		}
	}
}

// leg is a part of a working day.
type leg struct {
	state  string
	until  time.Duration // From midnight.
	cruise float64
}

// planOf leaves the depot in the morning, delivers in some towns, and comes back with a full tank.
func planOf(random *rand.Rand, weekday time.Weekday) (legs []leg) {
	var clock time.Duration
	add := func(state string, leastMinutes, mostMinutes int, cruise float64) {
		clock += time.Duration(leastMinutes+random.IntN(mostMinutes-leastMinutes)) * time.Minute
		legs = append(legs, leg{state, clock, cruise})
	}
	towns := 5 + random.IntN(2)
	if weekday == time.Saturday || weekday == time.Sunday {
		towns = 2
	}
	add("parked", 240, 360, 0)
	for range towns {
		add("loading", 15, 35, 0)
		add("driving", 8, 20, 38)
		add("driving", 30, 75, 76+10*random.Float64())
		add("driving", 8, 20, 38)
	}
	add("refuelling", 10, 15, 0)
	return append(legs, leg{"parked", day, 0})
}

func dayOf(truck int, midnight time.Time) iter.Seq[reading] {
	return func(yield func(reading) bool) {
		random := rand.New(rand.NewPCG(uint64(truck), uint64(midnight.Unix())))
		legs, r := planOf(random, midnight.Weekday()), reading{fuel: 100, cargo: 4}
		for since := time.Duration(0); since < day; since += period {
			if since >= legs[0].until {
				legs = legs[1:]
			}
			r.at = midnight.Add(since)
			if r.advance(legs[0], random); !yield(r) {
				return
			}
		}
	}
}

func (r *reading) advance(l leg, random *rand.Rand) {
	wave := func(days, peak float64) float64 {
		return math.Cos(2 * math.Pi * (float64(r.at.Unix())/day.Seconds() - peak) / days)
	}
	r.state, r.outside = l.state, 11+9*wave(365.25, 200)+4*wave(1, 0.6)+2*wave(9.3, 0)+1.5*wave(23, 0)+0.1*random.NormFloat64()
	if l.cruise > 0 {
		r.speed = max(r.speed+(l.cruise-r.speed)/4+(100-l.cruise)/9*random.NormFloat64(), 0) // Towns are stop and go.
	} else {
		r.speed = 0
	}
	if r.fuel -= r.speed * period.Hours() / 9; l.state == "refuelling" {
		r.fuel = min(r.fuel+4, 100)
	}
	if r.cargo += (4-r.cargo)/30 + 0.03*random.NormFloat64(); l.state == "loading" { // The doors are open to a warm bay.
		r.cargo += 0.12
	}
}
