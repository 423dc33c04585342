package scale

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/base/backoff"
)

const (
	machinePhase = "machine"
	zonePhase    = "zone"

	clockTime = "15:04:05.000"
)

// phaseKind is one word of --phases. Its numbers follow it, each after a colon.
type phaseKind struct {
	name     string
	needs    []string // The names of its numbers.
	mayHave  string   // That of a last one which can be left out, and is then 0.
	schedule func(r *run, numbers []float64) scenario.Job
}

const (
	secondsNumber = "SECONDS"
	rateNumber    = "RATE"
)

var phaseKinds = []phaseKind{
	{"steady", []string{secondsNumber}, "", func(r *run, n []float64) scenario.Job { return r.steady(0, n[0], 0) }},
	{"rate", []string{rateNumber, secondsNumber}, "SCANS", func(r *run, n []float64) scenario.Job { return r.steady(n[0], n[1], n[2]) }},
	{"hot-range", []string{secondsNumber}, rateNumber, func(r *run, n []float64) scenario.Job { return r.hotRange(n[0], n[1]) }},
	{"backlog", []string{secondsNumber}, "LIMIT", func(r *run, n []float64) scenario.Job { return r.backlog(n[0], n[1]) }},
	{machinePhase, nil, "", func(r *run, _ []float64) scenario.Job { return r.loseMachine }},
	{zonePhase, nil, "", func(r *run, _ []float64) scenario.Job { return r.loseZone }},
	{"revive", nil, "", func(r *run, _ []float64) scenario.Job { return r.revive }},
	{"cold-start", nil, "", func(r *run, _ []float64) scenario.Job { return r.coldStart }},
	{"audit", nil, "", func(r *run, _ []float64) scenario.Job { return r.verify }},
}

func (k phaseKind) String() string {
	text := strings.Join(append([]string{k.name}, k.needs...), ":")
	if k.mayHave != "" {
		text += "[:" + k.mayHave + "]"
	}
	return text
}

func phaseSyntax() string {
	var all []string
	for _, kind := range phaseKinds {
		all = append(all, kind.String())
	}
	return strings.Join(all, ", ")
}

func (r *run) parsePhases() error {
	for text := range strings.SplitSeq(r.phaseList, ",") {
		words := strings.Split(strings.TrimSpace(text), ":")
		at := slices.IndexFunc(phaseKinds, func(k phaseKind) bool { return k.name == words[0] })
		if at < 0 {
			return fmt.Errorf("--phases has %q, which is none of %s", text, phaseSyntax())
		}
		kind := phaseKinds[at]
		numbers, ok := kind.parse(words[1:])
		if !ok {
			return fmt.Errorf("--phases has %q in place of %v, with numbers above 0 and at most a day", text, kind)
		}
		if kind.name == "backlog" && r.writerClients == 0 {
			return errors.New("--phases can have a backlog only with --writer-clients, which are what reconnects")
		}
		r.phases = append(r.phases, kind.schedule(r, numbers))
	}
	return nil
}

func (k phaseKind) parse(words []string) (numbers []float64, ok bool) {
	names := k.needs
	if k.mayHave != "" {
		names = append(slices.Clip(names), k.mayHave)
	}
	if len(words) < len(k.needs) || len(words) > len(names) {
		return nil, false
	}
	numbers = make([]float64, len(names))
	for i, word := range words {
		check := scenario.CheckSeconds
		if names[i] == rateNumber || names[i] == "SCANS" {
			check = scenario.CheckRate
		}
		n, err := strconv.ParseFloat(word, 64)
		if numbers[i] = n; err != nil || check("", n) != nil {
			return nil, false
		}
	}
	return numbers, true
}

// usual returns a stage at --rate, with the scans that go with that.
func (r *run) usual(name string, seconds float64) stage {
	return stage{name: name, rate: r.rate, scans: r.rate / fleet.WritesPerScan, length: scenario.Duration(seconds)}
}

// steady holds a rate, or --rate if that is 0. The first phase at --rate gives the result its own figures.
func (r *run) steady(rate, seconds, scans float64) scenario.Job {
	return func(ctx context.Context) error {
		s := r.usual("steady", seconds)
		if rate > 0 {
			s.name, s.rate, s.scans = "rate "+strconv.FormatFloat(rate, 'f', -1, 64), rate, rate/fleet.WritesPerScan
		}
		if scans > 0 {
			s.scans = scans
		}
		phase, err := r.play(ctx, s)
		if err == nil && rate == 0 && r.result.Name == "" {
			r.result.AskedPerS, r.result.phaseResult = phase.OfferedPerS, *phase
		}
		return err
	}
}

// endures reports whether the run goes on after an error: under --phases only a wrong answer ends it.
func (r *run) endures(ctx context.Context, err error) bool {
	return r.phases != nil && ctx.Err() == nil && !errors.Is(err, fleet.ErrWrong)
}

// insist repeats a call for as long as the run endures its errors.
func (r *run) insist(ctx context.Context, try func() error) error {
	return backoff.While(ctx, func(err error) bool { return r.endures(ctx, err) }, try)
}

// announce is for whoever harms the cluster from outside.
func (r *run) announce(phase string, began time.Time) {
	if r.phases != nil {
		r.announced++
		r.rig.Say("begins: %d %s at %s", r.announced, phase, began.UTC().Format(clockTime))
	}
}

// tell prints a part of the result as soon as it is known, in case the run does not get to its end.
func (r *run) tell(kind string, part any) {
	if line, err := json.Marshal(map[string]any{kind: part}); err == nil && r.phases != nil && r.leads() {
		r.rig.Say("result: %s", line)
	}
}
