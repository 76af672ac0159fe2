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

    /// The same by the clock of its own zone, and how far that is ahead. As in xarray, a date may lack its day or its month,
    /// and any part may be written without separators.
    pub fn parse_local(self, text: &str) -> Option<[f64; 2]> {
        let text = text.trim().to_uppercase().replace("UTC", "").replace("GMT", "");
        let text = text.trim_end_matches('Z');
        let (era, text) = text.strip_prefix('-').map_or((1, text), |rest| (-1, rest));
        let (date, time) = text.split_at(text.find(['T', ' ', '_', '+']).unwrap_or(text.len()));
        let [year, month, day] = fields(date, &['-', '/', '.'], 4, 1_u16)?.map(i64::from);
        let (date, time) = ([era * year, month, day], time.trim_start_matches(['T', ' ', '_']));
        let (time, zone) = time.split_at(time.find(['+', '-', ' ']).unwrap_or(time.len()));
        let seconds = |clock: &str| {
            let parts = fields(clock, &[':'], 2, 0.0).filter(|all| all.iter().all(|it| (0.0..61.0).contains(it)));
            parts.map(|[hours, minutes, seconds]: [f64; 3]| 3600.0 * hours + 60.0 * minutes + seconds)
        };
        let ahead = if zone.contains('-') { -1.0 } else { 1.0 } * seconds(zone.trim_matches([' ', '+', '-']))?;
        (self.date(self.day(date)) == date).then_some([self.day(date) as f64 * DAY + seconds(time)?, ahead])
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

/// Up to three numbers, with `usual` for the rest. With no separators the first has `width` digits, and the second two.
fn fields<T: std::str::FromStr + Copy>(text: &str, separators: &[char], width: usize, usual: T) -> Option<[T; 3]> {
    let (mut parts, mut all) = (Vec::from_iter(text.split_terminator(separators)), [usual; 3]);
    if parts.len() == 1 && text.bytes().take_while(u8::is_ascii_digit).count() >= width + 2 {
        parts = vec![&text[..width], &text[width..width + 2], &text[width + 2..]];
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
