package main

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
)

// fedWord is an argument that an earlier leg returns, as in %1.0 for the first value of leg 1.
var fedWord = regexp.MustCompile(`^%(\d+)\.(\d+)$`)

// readFedLegs is [accounts.readLegs] for words of which some may be fed.
func (as accounts) readFedLegs(words []string) (legs []format.Leg, feeds []format.Feed, err error) {
	if legs, err = as.readLegs(slices.DeleteFunc(slices.Clone(words), fedWord.MatchString)); err != nil {
		return nil, nil, err
	}
	const beforeArguments = 2 // the application and the method
	leg, signed := 0, 0
	for _, word := range words {
		switch match := fedWord.FindStringSubmatch(word); {
		case word == ",":
			leg, signed = leg+1, 0
		case match == nil:
			signed++
		case signed < beforeArguments:
			return nil, nil, fmt.Errorf("leg %d: %s can only be an argument", leg, word)
		default:
			from, _ := strconv.Atoi(match[1]) // One that is out of range reads as the largest.
			value, _ := strconv.Atoi(match[2])
			feed, err := format.FeedAt(legs, leg, signed-beforeArguments, from, value)
			if err != nil {
				return nil, nil, err
			}
			feeds = append(feeds, feed)
		}
	}
	return legs, feeds, nil
}

// fedLegs returns the legs as they ran. For a value that the outputs lack it shows where that comes from.
func fedLegs(legs []format.Leg, sections format.Sections, outputs format.Outputs) []format.Leg {
	legs = slices.Clone(legs)
	for i := range legs {
		legs[i].Call = sections.Fed(i, legs[i].Call, func(f format.Feed) []byte {
			if value, ok := f.In(outputs); ok {
				return value
			}
			return format.Text(fmt.Sprintf("%%%d.%d", f.From, f.Value)).Append(nil)
		})
	}
	return legs
}

// checkFeeds refuses a call that [fedLegs] would show as some values, although a feed lies inside one. Whoever
// chooses the length of what is fed would then choose what the values after it are.
func checkFeeds(t client.Transaction) error {
	shown := fedLegs(t.Legs, t.Sections, nil)
	for _, f := range t.Feeds {
		_, inside := format.ParseCall(t.Legs[f.Leg].Call[:f.Offset])
		if _, unreadable := format.ParseCall(shown[f.Leg].Call); inside != nil && unreadable == nil {
			return fmt.Errorf("leg %d has a feed inside a value, and so may run otherwise than it reads", f.Leg)
		}
	}
	return nil
}
