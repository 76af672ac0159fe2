//! The calendars of CF's conventions. Climate models count in years of 360 or 365 days, which libraries of dates do not have.

pub(crate) const DAY: f64 = 86400.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Calendar {
    /// Julian until 4 October 1582, and Gregorian from the next day on.
    Standard,
    Gregorian,
    Julian,
    /// Every year has so many days.
    Even(i64),
}

/// A year, a month and a day, of which the last two count from 1.
pub(crate) type Date = [i64; 3];

const REFORM: Date = [1582, 10, 15];

impl Calendar {
    pub fn named(name: &str) -> Option<Self> {
        match name.to_lowercase().as_str() {
            "standard" | "gregorian" => Some(Self::Standard),
            "proleptic_gregorian" => Some(Self::Gregorian),
            "julian" => Some(Self::Julian),
            "noleap" | "365_day" => Some(Self::Even(365)),
            "all_leap" | "366_day" => Some(Self::Even(366)),
            "360_day" => Some(Self::Even(360)),
            _ => None,
        }
    }

    /// The number of a day. A month outside 1 to 12 lies in another year.
    pub fn day(self, [year, month, day]: Date) -> i64 {
        let (year, month) = (year + (month - 1).div_euclid(12), (month - 1).rem_euclid(12) + 1);
        let common = 365 * year + [0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334][month as usize - 1] + day;
        let februaries = year - i64::from(month <= 2);
        let every = |years| februaries.div_euclid(years);
        match self {
            Self::Even(360) => 360 * year + 30 * (month - 1) + day,
            Self::Even(days) => common + (days - 365) * februaries,
            Self::Julian => common + every(4) - 2,
            Self::Standard if [year, month, day] < REFORM => common + every(4) - 2,
            Self::Standard | Self::Gregorian => common + every(4) - every(100) + every(400),
        }
    }

    pub fn date(self, day: i64) -> Date {
        if self == Self::Standard {
            return if day < self.day(REFORM) { Self::Julian } else { Self::Gregorian }.date(day);
        }
        let latest = day.div_euclid(360).max(day.div_euclid(366)) + 1;
        let year = (i64::MIN..=latest).rev().find(|&year| self.day([year, 1, 1]) <= day).expect("some year is earlier");
        let month = (1..=12).rev().find(|&month| self.day([year, month, 1]) <= day).expect("January is");
        [year, month, day - self.day([year, month, 0])]
    }

    /// The seconds from day 0 to a time such as `2020-1-31`, `2020-01-31T06:00:00.5Z` or `2020-01-31 06:00 +01:00`.
    pub fn parse(self, text: &str) -> Option<f64> {
        self.parse_local(text).map(|[local, ahead]| local - ahead)
    }

    /// The same by the clock of its own zone, and how far that is ahead.
    pub fn parse_local(self, text: &str) -> Option<[f64; 2]> {
        let text = text.trim().to_uppercase().replace("UTC", "").replace("GMT", "").replace(['(', ')'], "");
        let (date, time) = leading_date(text.trim_end().trim_end_matches('Z'))?;
        let half = ["AM", "PM"].into_iter().position(|half| time.contains(half));
        let time = time.replace("AM", "").replace("PM", "");
        let time = time.strip_prefix('-').unwrap_or(&time).trim_start_matches(['T', ' ', '_', ',']);
        let (time, zone) = time.split_at(time.find(['+', '-', ' ']).unwrap_or(time.len()));
        let seconds = |clock: &str| {
            let parts = fields(clock).filter(|all| all.iter().all(|it| (0.0..61.0).contains(it)));
            parts.map(|[hours, minutes, seconds]: [f64; 3]| 3600.0 * hours + 60.0 * minutes + seconds)
        };
        let ahead = if zone.contains('-') { -1.0 } else { 1.0 } * seconds(zone.trim_matches([' ', '+', '-']))?;
        let time = seconds(&time.replace(['H', 'M', 'S'], ":").replace(',', "."))?;
        let time = half.map_or(time, |half| time % (DAY / 2.0) + half as f64 * DAY / 2.0);
        (self.date(self.day(date)) == date).then_some([self.day(date) as f64 * DAY + time, ahead])
    }

    /// As ISO 8601 has it, to the millisecond.
    pub fn format(self, seconds: f64) -> String {
        let all = (seconds * 1e3).round() as i64;
        let ([year, month, day], rest) = (self.date(all.div_euclid(86_400_000)), all.rem_euclid(86_400_000));
        let [hour, minute, second] = [rest / 3_600_000, rest / 60_000 % 60, rest / 1000 % 60];
        let part = if rest % 1000 == 0 { String::new() } else { format!(".{:03}", rest % 1000) };
        format!("{year:04}-{month:02}-{day:02}T{hour:02}:{minute:02}:{second:02}{part}")
    }
}

/// How to write a time that other programs take for another than [`Calendar::parse`] does.
pub(crate) fn ambiguity(text: &str) -> Option<&'static str> {
    let text = text.trim().to_uppercase();
    let offset = ["UTC", "GMT"].into_iter().find_map(|name| Some(text.split_once(name)?.1.trim_start()));
    if text.bytes().take_while(u8::is_ascii_digit).count() == 6 {
        Some("six digits may be a year and a month, or a whole date; write it as 2001-05-31")
    } else if offset.is_some_and(|it| it.starts_with(['+', '-']) && it.contains(|it| ('1'..='9').contains(&it))) {
        Some("an offset after UTC or GMT may count east or west; write one to the east as +01:00, with no name")
    } else {
        None
    }
}

/// The date that a text in capitals begins with, and the rest. As in xarray, it may lack its day, its month or its separators, have
/// the name of its month, or end with its year. But `01/02/2020` may be meant either way, and is none.
fn leading_date(text: &str) -> Option<(Date, &str)> {
    const MONTHS: [&str; 12] = ["JAN", "FEB", "MAR", "APR", "MAY", "JUN", "JUL", "AUG", "SEP", "OCT", "NOV", "DEC"];
    const WEEKDAYS: [&str; 7] = ["MON", "TUE", "WED", "THU", "FRI", "SAT", "SUN"];
    let (era, mut rest) = text.strip_prefix('-').map_or((1, text), |rest| (-1, rest));
    if WEEKDAYS.iter().any(|day| rest.starts_with(day)) {
        rest = rest.trim_start_matches(char::is_alphabetic);
    }
    let (mut numbers, mut month) = (Vec::new(), None);
    while numbers.len() + usize::from(month.is_some()) < 3 {
        let next = rest.trim_start_matches(['-', '/', '.', ',', ' ']);
        let digits = next.bytes().take_while(u8::is_ascii_digit).count();
        if let Some(named) = MONTHS.iter().position(|name| next.starts_with(name)).filter(|_| month.is_none()) {
            (month, rest) = (Some(named as i64 + 1), next.trim_start_matches(char::is_alphabetic));
        } else if digits == 0 || next[digits..].starts_with(':') {
            break;
        } else {
            let is_joined = !numbers.is_empty() && month.is_none() && next.len() == rest.len();
            let width = if is_joined {
                digits.min(2)
            } else if digits > 5 {
                4
            } else {
                digits
            };
            numbers.push((i64::from(next[..width].parse::<u16>().ok()?), width));
            rest = &next[width..];
            rest = ["ST", "ND", "RD", "TH"].iter().find_map(|ending| rest.strip_prefix(ending)).unwrap_or(rest);
        }
    }
    let [year, month, day] = match (&numbers[..], month) {
        (&[(year, _)], None) => [year, 1, 1],
        (&[(year, 4)], Some(month)) | (&[(month, ..=2), (year, 4)] | &[(year, _), (month, _)], None) => {
            [year, month, 1]
        }
        (&[(year, 4), (day, _)] | &[(day, _), (year, 4)], Some(month)) => [year, month, day],
        (&[(one, ..=2), (other, _), (year, 4)], None) if one == other || one.max(other) > 12 => {
            [year, one.min(other), one.max(other)]
        }
        (&[(year, _), (month, _), (day, ..=2)], None) => [year, month, day],
        _ => return None,
    };
    Some(([era * year, month, day], rest))
}

/// Hours, minutes and seconds, as far as they are given. With no colons the first two have two digits each.
fn fields(text: &str) -> Option<[f64; 3]> {
    let (mut parts, mut all) = (Vec::from_iter(text.split_terminator(':')), [0.0; 3]);
    if parts.len() == 1 && text.bytes().take_while(u8::is_ascii_digit).count() >= 4 {
        parts = vec![&text[..2], &text[2..4], &text[4..]];
        parts.retain(|part| !part.is_empty());
    }
    for (at, part) in parts.into_iter().enumerate() {
        *all.get_mut(at)? = part.parse().ok()?;
    }
    Some(all)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_calendar_counts_as_cftime_does() {
        let days_from_1_to_2000 = [
            ("standard", 730_181),
            ("proleptic_gregorian", 730_179),
            ("julian", 730_194),
            ("noleap", 729_694),
            ("all_leap", 731_694),
            ("360_day", 719_700),
        ];
        for (name, days) in days_from_1_to_2000 {
            let calendar = Calendar::named(name).unwrap();
            let later = calendar.parse("1-1-1 00:00:0.0").unwrap() + f64::from(days) * DAY;
            assert_eq!(calendar.format(later), "2000-03-01T00:00:00", "{name}");
            assert!((577_000..579_000).chain(730_000..732_000).all(|day| calendar.day(calendar.date(day)) == day));
        }
    }

    #[test]
    fn zones_are_taken_off_and_dates_that_do_not_exist_are_refused() {
        let read = |text| Calendar::Standard.parse(text).map(|it| Calendar::Standard.format(it));
        assert_eq!(read("2020-03-01 00:30 +01:00").unwrap(), "2020-02-29T23:30:00");
        assert_eq!(read("2020-03-01T06:00:00.5Z").unwrap(), "2020-03-01T06:00:00.500");
        assert_eq!(["2021-02-29", "1582-10-10", "the start", "2020-13"].map(read), [const { None }; 4]);
    }
}
